# A repair made under 0.1.0 wiped that register in every importing cluster

**Found by** an independent model-run test of backups.

**Symptom** A delete and a revocation at version 9 gave way to an imported version 8.

**Cause** Such a repair has `max_version` 0, so the importing cluster discarded all of its own writes.

**Fix** It is one of the [intervals](import_revives_newer_delete.md), that of all versions, and so discards only replayed writes. 0.1.0 did not mark those, so a write from before the upgrade counts as replayed
if it looks like the mistake (`isReplayedMistake`). A removal does so only at a named stuck version.

**Test** `TestReplayedRepairKeepsNewerDirectWrites`, `TestRepairReachesAMistakeThatWasImportedBeforeTheUpgrade`.

**Cost** A newer direct write that is no removal cannot be told from the mistake, so it stays and the import reports `lost_version`. If the target acknowledged it before its own upgrade,
a repair of 0.1.0 still discards it.

**Failed attempts** Treating every write from before the upgrade as direct left an upgraded standby stuck at a mistake that it had imported.
