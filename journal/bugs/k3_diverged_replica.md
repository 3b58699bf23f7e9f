# A diverged replica answered, voted and passed its state on

**Found by** the review recorded in [the design's journal](../divergence.md). This entry also covers the lead that comparisons stopped after a clock was ahead.

**Symptom.** A replica whose state differed answered for a second or two. It then still voted and led, and its snapshot made another replica its equal.

**Cause.** A poll outside the change log compared the digests, at indexes that the partition's clock chose. After a wall clock was ahead, that clock counts by one, so busy replicas had no index in common.

**Fix.** Every Raft message carries its sender's applied index and digest. A read barrier or a snapshot waits until a second voter has had the same digest. A replica that no majority equals refuses reads, proposals and snapshots, and one that a majority contradicts takes no part in Raft.

**Test.** `changelog.TestDivergedReplicaNeitherAnswersNorVotes`, `TestLeaderAnswersNoReadBeforeSecondVoterHasItsDigest`, `TestTiedReplicasSendNoSnapshotUntilThirdVoterDecides` and `TestReplicaThatStaysFarBehindIsCompared`.

**Cost.** About 20 bytes in each message. A read right after a write takes one more round trip, and waits for the faster of the other voters to apply; this was not measured. The write at which a leader diverges [needed a further fix](diverging_replica_answers_write.md).

**Failed attempts.** Waiting for every voter that called itself able to apply deadlocked twice: two followers that both needed a snapshot waited for each other, and one with a stuck apply never said so. A voter that takes over 0.8 s is now not waited for until it has caught up.
