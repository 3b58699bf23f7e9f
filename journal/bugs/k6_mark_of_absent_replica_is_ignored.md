# The mark's commit was ignored for a split's child that the old disk lacked

**Found by** an independent model-run test of [the fix for two old disks](k6_two_old_disks.md).

**Symptom.** Two disks were restored from before a split, one of them across a reboot. The child served again, without an acknowledged revocation.

**Cause.** Only the replicas in the restored log got their entries of the mark. The child was created later, when its parent applied the split again.

**Fix.** The host keeps all entries of the mark, and a stale child gets its own when it is created. Until then, the node reports it in its replies
to proofs. One case remains: the entry is not durable, so it can be missed if that node restarts again before it has the replica.

**Test.** `changelog.TestMarkExposesLostCommitOfForkThatTheOldDiskLacks`.

**Cost.** None.

**Failed attempts.** Without the replies, the test failed in 1 of 30 runs: the other voters can finish their proofs before the child exists.
