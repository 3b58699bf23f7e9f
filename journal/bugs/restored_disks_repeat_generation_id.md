# Restored disks can repeat a generation ID that is ahead of the clock

**Found by** the model that wrote [the previous fix](overtaking_map_reuses_generation_id.md), then reproduced on processes.

**Symptom** Four recoveries in a row put the IDs minutes ahead. A generation was created, the disk was restored, and another was created 65,536 ms after the first. It had the same ID in 2 of 6 clusters.
Without such timing, that happens once in 65,536 cases. A replica that still has the lost generation would then keep its index, as in the previous bug.

**Cause** The restored cluster has no trace of the lost ID, so it can only draw from a range, and that range is the 65,536 IDs that a recovery skips.

**Failed attempt** With a range of 2^32 the script passed. But IDs then stay weeks ahead of the clock, and a later `recover` no longer skips a lost generation's ID.
A cursor of that generation got 503, "the partition does not know generation N yet", instead of `generation_gone`. That follows every such recovery, not one in 65,536.

**Fix** Each new generation also has a random UUID. It is part of the index's directory name and of the result cache's key, and segment copies and the gate compare it. An ID can still repeat, but no
index is reused. Comparing UUIDs only when a configuration is applied was the first plan; a crash or a snapshot would then have loaded the lost files. Existing generations keep an empty UUID, so an upgrade rebuilds nothing.

Searches name a generation by its ID, so a split organization's page could still combine a partition that had the lost generation with one that had its successor.
That was shown on the coordinator alone, not on processes. The answers of both rounds now carry the UUID, and a mismatch is 503.

**Second fix** A client's `if_id` still matched the successor. The root cause was that ordinary recoveries put IDs ahead of the clock: each skipped 65,536 of them, and an ID was a millisecond.
An ID is now a microsecond, so a recovery skips 66 ms, and it advances the IDs to the clock instead of to its recovery number. IDs stay below 2^53 until the year 2255.
A range of 2^32 with a gap of 2^36 was considered, but a second recovery from older disks would not skip the first one's IDs.

**Limit** An ID can still repeat, once in 65,536 cases, if disks are restored while the controller's clock is behind an ID that they hold. The UUID then protects indexes and searches.

**Tests** `TestRestoredDisksRepeatNoGenerationIDAfterRecoveries`, `TestRepeatedGenerationIDDoesNotReuseTheLostIndex`, `TestRestoredConfigurationRepeatsTheIDButNotTheUUID`, `TestPageNeverMixesGenerationsThatShareAnID`.
