# Stale queries always indexed the same hot documents

**Found by** an independent model-run test of indexing.

**Symptom.** Of ten tickets of 30 KB that were edited continuously during an import, five were in no answer for 13 to 19 s.

**Cause.** `planHotTask` took hot documents by ascending ordinal, up to 128 KiB. The first ones had changed again by the next query.

**Fix.** A query makes one pass over the hot documents, in tasks of 2 MiB, and starts no further task after 250 ms. The next query continues there.
It answers from the catalog view of that pass, since a later one rejects what has changed meanwhile. If a shared pass is older than the query, it waits for the next.

**Test.** `TestSuccessiveQueriesIndexEveryHotDocument`, `TestOneQueryIndexesHotDocumentsOfSeveralTasks`, `TestStaleViewHasDocumentsThatChangeDuringThePass`
and `TestQueryRejectsTheViewOfAnEarlierPass`.

**Cost.** A stale query takes up to two passes longer.

**Failed attempts.** With 128 KiB for each query, 50 of 60 such tickets were missing for over 5 s, at most 9.3 s.

**Limits.** A stale answer still omits an edit whose round is younger than 250 ms, or whose previous edit was indexed in time, and
one search a second can meet that repeatedly. The view of the pass cut the longest delay from 4.2 s to 0.6 s, in one run each. With the whole cluster on two cores of a busy machine, where a quarter to half of
the edits got 429, five runs had 1.0, 1.0, 1.8, 4.5 and 10.4 s. Two such runs without it had 2.7 and 3.2 s. The cause of the 10.4 s is not known.
It did not recur: the longest delays of 60 such tickets were 0.5 to 1.5 s in five later runs, and 1.6 to 2.8 s in three on two cores, where half of the edits got 429.

**Documents above 2 MiB.** A pass skips them, so a ticket of 7 MB that was edited as fast as it was indexed was in no answer for over 5 s. A query could wait for the worker, but then one ticket would
delay its whole organization by seconds. The leader delays the writer instead, until the previous text has been searchable for a second. The scenario's longest delay fell to 0.1 s (one run).
`TestLargeTextIsSearchableForASecondBeforeAnotherReplacesIt` covers it. A follower that indexes over a second later than its leader could [still omit the ticket](late_follower_omits_large_ticket.md) from a stale answer.
Before, the delays were 5, 7 and 17 s, and indexing such documents in the pass did not help (3, 12 and 14 s).
