# Stale queries always indexed the same hot documents

**Found by** an independent model-run test of indexing.

**Symptom.** Of ten tickets of 30 KB that were edited continuously during an import, five were in no answer for 13 to 19 s.

**Cause.** `planHotTask` took hot documents by ascending ordinal, up to 128 KiB. The first ones had changed again by the next query.

**Fix.** Each task continues after the last ordinal of the previous one.

**Test.** `TestSuccessiveQueriesIndexEveryHotDocument`.

**Cost.** None. One query still indexes at most about 128 KiB, so the delay grows with the size of the hot documents and falls with the query rate.
