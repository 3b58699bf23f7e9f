# A repair undid a delete that had beaten the stuck put at its version

**Found by** an independent model-run test of backups.

**Symptom** The deleted document and the removed member returned.

**Cause** The repair discarded every write at the stuck version.

**Fix** Two writes at that version are a 409, unless `min_stuck_version` names it.

**Test** `TestRepairOfTwoWritesAtTheStuckVersionNeedsMinStuckVersion`.

**Cost** None.
