# A parent's group destroyed the last copy of a lost child

**Found by** the model that let `recover` [use lagging replicas](recover_refuses_child_in_older_parent.md).

**Symptom.** All replicas of a split's child were lost, and a disk from before the split returned. Its replica took the parent's snapshot, or learned of its removal, before `recover` ran. That then refused.

**Cause.** Both discard the replica's state, on the assumption that the group has all of it. After a split, the group has only a part.

**Fix.** A replica that has missed a split first surveys the nodes. It waits until each of its keys is in its group's leader, in a later partition or in the result of a split.
A recovery can also detach a replica that waits for its removal.

**Test.** `node.TestSnapshotOfParentWaitsUntilRecoveryHasTakenLostChild`, `TestLaterCopiesMustCoverEveryKeyOfLaggingReplica` and `changelog.TestRemovalWaitsWhileReplicaMayHoldLastCopyOfSplit`.

**Cost.** One survey for each such snapshot or removal, which takes 50 ms beside a paused node. While no replica of a descendant runs, the lagging replica neither catches up nor learns of erasures, and a
majority that needs its node does not commit.

**What remains.** A reader or learner that applies the split from the log [drops the child's keys](reader_drops_last_copy_of_child.md), as it does at every split. It was never one of the child's copies.
