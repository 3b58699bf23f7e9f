# A diverged reader was listed as healthy

**Found by** an independent model-run test of [the fix for readers of a lost history](reader_of_lost_history_leaks.md).

**Symptom.** The reader had stopped answering and missed an erasure, but `cluster --check` passed.

**Cause.** The status tested only the voters for divergence.

**Fix.** Such a reader is listed as a `diverged` replica, and fails the check.

**Test.** `TestDivergedReaderMakesItsPartitionUnhealthy`.

**Cost.** Like a diverged voter, it keeps erased data until it is removed. Divergence alone does not remove it, since it may hold the last copy of acknowledged writes.
