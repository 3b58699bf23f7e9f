# One corrupt log with a torn tail and a reboot of all nodes stopped the cluster

**Found by** a review, and reproduced by an independent model-run test of storage.

**Symptom.** The two intact replicas waited for the corrupt identity until `recover`.

**Cause.** `Salvage` took any damaged tail for a gap, and so reported no group's end. A power loss often leaves such a tail.

**Fix.** `Salvage` treats the tail as `Open` does: damage is torn unless a later record shows that it had been synced.

**Test.** `changelog.TestSalvagedLogAnswersProofUnlessAWriteMayBeLost` and `TestTornTailBeforeTheMarkIsNotSalvaged`.

**Cost.** A tail that was synced and then damaged now counts as one old disk, as it does in a log without other damage. A log that is unreadable, or
damaged up to a later synced record, still needs `recover` after such a reboot: that state equals one in which a write is lost.
If the damaged tail held an acknowledged entry, its other copy is on a disk that was rolled back, and both machines have rebooted, the group serves without
that entry. These are two old disks without marks, which no replica can tell from a power loss before the sync.

**Why the fix stays.** `damaged_log_tail_and_old_disk` in checks/known_bugs got a 503 before this fix, and now leaks. It needs damage in the middle and at the end of one log, an old disk
and two reboots. With the damage at the end alone, 6ac343d leaks too (one run), so undoing the fix would not close that case.
