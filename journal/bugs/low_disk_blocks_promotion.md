# A standby with one low disk could not be promoted

**Found by** an independent model-run test of backups.

**Symptom** `restore activate` timed out, and `restore status` showed no reason.

**Cause** Restored lines are bulk writes, which a partition refuses if any voter is low on disk. The node and the loader both retried that without a limit.

**Fix** A promotion's lines, and the steps of a committed upload, are admitted as edits are. A node gives up after 5 s without an installed line, and a standby reports a transient error after a minute without a loaded chunk.

**Test** The case `low_disk_blocks_promotion`, and `replica.TestOnlyAPromotionAndACommittedUploadAreAdmittedAsEdits`.

**Cost** A promotion can use disk space that bulk writes may not.
