# Importing a mistake and then its repair dropped the target's newer write

**Found by** an independent model-run test of backups.

**Symptom** A document at version 9 became 404, and a user left a denied group.

**Cause** The imported mistake overwrote the payload, and the repair put an invented removal in its place, also for a membership.

**Fix** A membership is restored exactly. While a replayed write supersedes the highest direct one, the register keeps that payload, and the repair restores it.
The text of a deleted document is not kept, nor are replayed payloads. There the removal remains, the item has `lost_version`, and the import exits with 5.

**Test** `TestReplayedRepairRestoresTheDirectWriteBehindTheMistake`, `TestReplayedRepairReportsALostValue`, `TestSupersededDirectTextLeavesTheStore`, `TestImportedRepairRestoresOrReportsTheNewerWriteOfACopy`.

**Cost** A document that is written both directly and from a feed can hold two texts on disk, until a higher direct write, a delete or an erasure.
