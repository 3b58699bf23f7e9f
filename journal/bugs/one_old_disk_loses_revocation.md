# A replica deleted acknowledged entries because of its shutdown token

**Found by** an independent model-run test that followed leads from the code.

**Symptom.** A move's target stopped while a third voter was down, and left its token with the move's source. After its restart and one old disk
elsewhere, a revocation was gone.

**Cause.** A replica that learned that its token's holder had left deleted itself, assuming that a majority existed without it. Its tombstone then
answered the old disk's proof with an empty log.

**Fix.** A token never deletes a replica. The replica keeps querying the holder, and answers proofs with its log. If the group has a leader, that
removes the member after 10 s and creates another. The holder is now a voter that no change in the log removes.

**Test.** `changelog.TestReplicaKeepsItsLogWhileItsTokenHolderIsAway` and `TestLeaderOfFiveVotersReplacesMemberWhoseTokenHolderIsGone`.
With the deletion put back into `settleToken`, the seeds of `TestRandomFaults/memberships` and `/copies` all passed. So `TestRandomFaults/stops` was added, which stops nodes
beside a dead voter around each entry of a move. Four of its six seeds fail with that mutation, by losing their majority.

**Cost.** A member that [cannot skip its holder](restart_deletes_intact_replica.md) is replaced 10 s later than before.
