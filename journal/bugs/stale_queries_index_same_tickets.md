# Stale queries always indexed the same hot documents

**Found by** an independent model-run test of indexing.

**Symptom.** Of ten tickets of 30 KB that were edited continuously during an import, five were in no answer for 13 to 19 s.

**Cause.** `planHotTask` took hot documents by ascending ordinal, up to 128 KiB. The first ones had changed again by the next query.

**Fix.** A query makes one pass over the hot documents, in tasks of 2 MiB, and starts no further task after 250 ms. The next query continues there.

**Test.** `TestSuccessiveQueriesIndexEveryHotDocument` and `TestOneQueryIndexesHotDocumentsOfSeveralTasks`.

**Cost.** A stale query takes that much longer.

**Failed attempts.** With 128 KiB for each query, 50 of 60 such tickets were missing for over 5 s, at most 9.3 s.

**Still open** as `many_hot_tickets`. A document that changes again during the pass is missing from that answer. With the full pass, 16 of the 60 were missing
for over 5 s, at most 7.2 s. Both are single runs on a machine with seven times as much load as cores.
