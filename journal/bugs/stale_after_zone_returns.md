# Searches lost visible documents when a zone returned

**Found by** an independent model-run test of scale.

**Symptom.** For about 4 s after a disconnected zone returned, `stale` answers counted as few as 4,268 of 40,000 old documents.

**Cause.** A returning replica passes read barriers before it has indexed what it missed. The router replaced a stale answer only with hedge credit,
and waited 60 ms for it.

**Fix.** A stale answer states the age of the oldest change that it lacks, by the log's timestamp. Above 4 s, the router asks the other replicas in
turn, and takes the least lag.

**Test.** `dispatch.TestOverdueReplyIsUsedOnlyIfNoReplicaHasLessLag`.

**Cost.** If all replicas are that far behind, each of them runs the query. A silent one delays it by up to 2 s.
