# Replays without repair counts or positions revive a deleted document

**Found by** a review of the design, and reproduced by an independent model-run test of backups.

**Symptom** Three backups of 0.1.0 hold a stuck put, its repair and a delete. The document is live after the order 3, 2, 1; after an upgrade of the target before the third; and after the stuck line arrives again without `position`.

**Cause** A reset discarded every replayed write, also later ones. 0.1.0 stored its own position of an imported reset, not the source's. A line without `position` is a direct write.

**Fix** A register stores each replayed write's position, and a reset of 0.1.0 discards only those before it, so all six orders agree. The other two cases remain. A line without `position` equals
a new write of the source. The upgraded target's state is the same whether the delete came before the reset, as the mistake, or after it.

**Test** `TestBackupsWithoutRepairCountsImportInAnyOrder`.

**Cost** Up to 9 bytes for each remembered replayed write.

**Failed attempts** Applying every such delete on an upgraded target was considered. An old backup of a mistaken delete would then undo its repair.
