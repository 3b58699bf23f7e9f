# A lagging reader drops the last copy of a lost child

**Found by** a model's reading of the code, and reproduced with separate processes.

**Symptom** A reader was paused during a split, and resumed after the child's only voter was lost. It applied the split, and `recover` refused. A reader that restarted instead needed a snapshot, kept its state, and `recover` restored all documents.

**Cause** Only the parent's voters found the child. Every other replica destroys the child's state right after the split, without the [survey that precedes a snapshot](parent_overwrites_last_copy_of_child.md).

**Fix** The split's record lists the parent's learners, and they become learners of the child. That was not enough on paper: the child's leader removes the paused reader, and a tombstone
on the child's first node later tells it so. So a learner accepts its removal only from a member that has its committed entries. The same tombstone would remove it after `recover` has promoted it, so
a replica ignores a peer's membership from before its own last recovery.

**Test** `changelog.TestReaderKeepsItsCopyOfChildUntilMemberWithStateRemovesIt`.

**Cost** One membership change in the child for each reader.

**Rejected designs** A survey before the record would delay every reader at every split. A copy that belongs to no group would need its own handling in `recover`, erasures and restarts.
