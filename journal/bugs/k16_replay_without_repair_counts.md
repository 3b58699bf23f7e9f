# Replays without repair counts or positions revive a deleted document

**Found by** a review of the design, and reproduced by an independent model-run test of backups.

**Symptom** Three backups of 0.1.0 hold a stuck put, its repair and a delete. The document is live after the order 3, 2, 1; after an upgrade of the target before the third; and after the stuck line arrives again without `position`.

**Cause** A reset discarded every replayed write, also later ones. 0.1.0 stored its own position of an imported reset, not the source's. A line without `position` is a direct write.

**Fix** A register stores each replayed write's position, and a reset of 0.1.0 discards only those before it, so all six orders agree. An upgraded target applies a delete or an empty ACL
with the very next version, since a mistake skips versions. It reports any other plausible line with `lost_version`, and learns the source's position when the reset is imported again.
A register also [remembers the writes](small_mistake_replayed_without_position.md) that a replayed repair discarded.

**Test** `TestBackupsWithoutRepairCountsImportInAnyOrder`, `TestUpgradedStandbyFollowsUnmarkedIncrements`, `TestImportedMistakeStaysRepairedWithoutItsPosition`.

**Cost** Up to 9 bytes for each remembered replayed write. An old mistaken delete that is exactly one above a value from before the upgrade is applied too.

**Failed attempts** Applying every such delete on an upgraded target was considered. An old backup of a mistaken delete would then undo its repair.

**With restores that never merge** `restore` refuses the first two cases. The third failed again, because an old file installed no fence.
The copy now behaves as its source did: 0.1.0 and a47f7d4 both apply a repeated mistake in the cluster that repaired it. A reset line of 0.1.0 does not name the stuck version, and the
preceding backup may have a correct version instead, which a fence would then refuse. The lines of a47f7d4 do name it, so those files could install fences. [Both kinds now do](../fence-ranges.md).
