# The mark's commit was ignored for a split's child that the old disk lacked

**Found by** an independent model-run test of [the fix for two old disks](k6_two_old_disks.md).

**Symptom.** Two disks were restored from before a split, one of them across a reboot. The child served again, without an acknowledged revocation.

**Cause.** Only the replicas in the restored log got their entries of the mark. The child was created later, when its parent applied the split again.

**Fix.** The host keeps all entries of the mark, and an unproven child gets its own when it is created. Until then, the node reports it in its replies
to proofs. It does so after every start, and the [commit file](damaged_log_tail_and_old_disk.md) keeps the entry across a reboot. The first fix reported it only
during the run that had found the disk old, so a second restart hid the loss again.

**Test.** `changelog.TestMarkExposesLostCommitOfSplitThatTheOldDiskLacks`.

**Cost.** None.

**Failed attempts.** Without the replies, the test failed in 1 of 30 runs: the other voters can finish their proofs before the child exists.
