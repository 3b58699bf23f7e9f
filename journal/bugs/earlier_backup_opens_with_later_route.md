# After a failed load, the loaded backup opened with the later one's route

**Found by** an independent model-run check of the recovery fixes.

**Symptom** `restore URL --backup 1 --activate` opened with the generations of backup 2, which had failed to load.

**Cause** A regression of [the fix for planned moves](failed_planned_move_stops_unfinalized_standby.md). It opened a named backup at once, so no loader mirrored that backup's generations.

**Fix** It does so only if the backup cannot be looked up within 3 s, and then warns of the route.
[The fix of the cause](activation_keeps_route_of_failed_backup.md) has replaced that.

**Test** `backup.TestFailedActivationOpensOnlyANamedBackup`, and the case of this name.

**Cost** None.
