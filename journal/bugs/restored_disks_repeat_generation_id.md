# Restored disks can repeat a generation ID that is ahead of the clock

**Found by** the model that wrote [the previous fix](overtaking_map_reuses_generation_id.md), then reproduced on processes. **Open.**

**Symptom** Four recoveries in a row put the IDs minutes ahead. A generation was created, the disk was restored, and another was created 65,536 ms after the first. It had the same ID in 2 of 6 clusters.
Without such timing, that happens once in 65,536 cases. A replica that still has the lost generation would then keep its index, as in the previous bug.

**Cause** The restored cluster has no trace of the lost ID, so it can only draw from a range, and that range is the 65,536 IDs that a recovery skips.

**Failed attempt** With a range of 2^32 the script passed. But IDs then stay weeks ahead of the clock, and a later `recover` no longer skips a lost generation's ID.
A cursor of that generation got 503, "the partition does not know generation N yet", instead of `generation_gone`. That follows every such recovery, not one in 65,536.

**Test** The expected failure `restored_disks_repeat_generation_id`.
