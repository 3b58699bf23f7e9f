# An incremental export continues after a restore of all disks

**Found by** a model-run reading of [an earlier fix](superseded_map_keeps_history_id.md), then reproduced on processes. Fixed by [cuts](../cuts.md).

**Symptom** All disks are restored across a reboot, and all routers restart. `export --after` accepts a position of the lost history. The increment has the new writes, but the
earlier backups keep changes that the cluster has lost.

**Cause** Every process has the state of a power loss at the time of the copies, as with [two old disks](k6_two_old_disks.md). A `history_id` that changed here would change
with every power loss, and end every chain of backups and every standby's feed.

**Failed attempt** The position itself is evidence, so the router compared every `after` with the partitions' clocks, not only a future one. That refused the export
until the first write, which moved a clock past the position. It was not kept. A complete check needs each partition to store the intervals in which it was down, and to pass them on in
snapshots and splits. That change of the replicated format was not attempted.

**Test** `e2e.TestIncrementIsRefusedAfterRestoreOfAllDisks`.
