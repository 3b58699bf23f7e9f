# A split, a move and one old disk stopped a partition

**Found by** [chaos seed 72032](../chaos.md), and reproduced by an independent model-run test of histories.

**Symptom.** With all nodes running and one old disk, children had no leader until `recover`.

**Cause.** A node that was down during the split was moved out of the parent, so it never created its voter of the child. It answered the old disk's
proof as a second old disk.

**Fix.** [A replica settles its forks before its removal](split_child_lost_with_one_disk.md).

**Test.** `changelog.TestRemovedInitialVoterIsNoSecondOldDisk`. The seed is among the regression seeds.

**Cost.** None beyond that of the shared fix.
