# A replica answered the write at which it diverged

**Found by** the model that [fixed diverged replicas](k3_diverged_replica.md).

**Symptom.** A leader whose register differed from its followers' answered a write with its own result. A read that had passed its barrier could see that record too.

**Cause.** Only a barrier waited for a second voter's digest, and only up to the commit index at the read's arrival.

**Fix.** Before it answers, a write waits for that digest at its own index, and a read at the last record that it may have seen.

**Test.** `node.TestLeaderDoesNotAnswerTheWriteAtWhichItDiverges`, `TestReadConfirmsTheRecordsThatWereAppliedAfterItsBarrier` and `TestConfirmStateWaitsForItsEntryAndFailsAtDivergence`.

**Cost.** A round trip and the faster follower's apply for every write, and for a read that overlaps one. These are medians in ms, from three alternating runs of a prototype on three
nodes of one busy machine. The last two rows are from `bench backlog` with the final code, with and without the wait.

| | Before | After |
| --- | --- | --- |
| Revocation, idle | 4.7, 5.1, 6.1 | 5.4, 5.9, 5.9 |
| Revocation during an import | 17.3, 15.9, 13.0 | 17.7, 19.9, 17.4 |
| Search during an import | 16.2, 12.0, 11.3 | 16.0, 15.4, 14.7 |
| Revocation during 400,000 edits | 10.4, 16.4, 14.6 | 13.9, 20.4, 18.3 |
| Total seconds for those edits | 21, 54, 46 | 27, 47, 47 |

**What remains.** As at a barrier, voters that take over 0.8 s are not waited for. Otherwise one lost node and one slow apply would stop revocations.
