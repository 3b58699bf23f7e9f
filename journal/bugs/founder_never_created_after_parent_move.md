# A split and a move left a child without a majority

**Found by** independent model-run tests of replication and histories, also as `returned_node_never_creates_split_child`.

**Symptom.** A node returned after a split and a move of the parent. Its replica of the child stayed `missing`, so one more crash stopped the child.

**Cause.** Only the parent's replica creates a founder, and it was deleted before it had seen the split.

**Fix.** [A replica settles its forks before its removal](split_child_lost_with_one_disk.md). Tombstones list the splits too, since they also announce
removals.

**Test.** `changelog.TestRemovedInitialVoterWithoutSplitEntryCreatesEmptyVoter`.

**Cost.** None beyond that of the shared fix.
