# A restart on a full disk refused revocations

**Found by** an independent model-run test of [an earlier fix](leader_uses_up_its_freed_ballast.md).

**Symptom** After nodes restarted on full disks, ACLs and deletes got 429 with 32 MiB free, although nothing had been erased.

**Cause** A ballast without blocks counted as reserved for erasures, but a start frees it too.

**Fix** An erasure records its reservation in an empty file, which replaces the count of blocks.

**Test** `diskspace.TestStartOnFullDiskKeepsTheErasureBallastAndReservesNothing`.

**Cost** Until an erasure is requested, permission changes can use the space that a start has freed.
