# Permission changes use up the ballast that a start has freed

**Found by** a model's reading of the code, and reproduced with separate processes.

**Symptom** Three nodes restarted without a free byte, and accepted 19 MB of ACLs. The disks were then full again, and repeated erasures did not remove their text.

**Cause** A start frees the ballast without reserving it.

**Fix** A start frees a second file of 16 MiB, which permission changes may use. It takes the erasure's ballast only if the disk is still full, and then reserves it.
A scrub now purges the log before it compacts the tables.

**Failed attempts** Reserving the one ballast at a start [refused revocations](start_reserves_ballast_without_erasure.md) although nothing had been erased.
A second file of 32 MiB, with nothing else changed, got the erasure acknowledged, but its text stayed for the test's 90 s. The ACLs that fill the start's space are only in the log and the memtable.
The scrub writes them again in its flush and once more in its compaction, and freed the log last.

**Test** `e2e.TestErasureHasSpaceAfterPermissionChangesHaveFilledRestartedDisks`, `diskspace.TestStartOnFullDiskKeepsTheErasureBallastAndReservesNothing` and `TestSecondStartOnFullDiskReservesTheErasureBallast`.

**Cost** 16 MiB more on each node. After a start on a full disk, permission changes have 16 MiB in place of 32 or more.
