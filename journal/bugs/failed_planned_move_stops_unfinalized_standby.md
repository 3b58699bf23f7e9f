# Before the finalization, a failed planned move ended the following

**Found by** an independent model-run check of the restore fixes.

**Symptom** That of [the same bug at version 2](failed_planned_move_stops_standby.md): a later `restore activate` opened the old backup.

**Cause** At version 1 the request replaces the source by one that does not follow. A controller of 5489277e would open a promoted standby after any error, and a leader of that release refuses a configuration with a new field.

**Fix** `restore activate` refuses a restore whose `--activate` has failed to load a later backup. Naming the loaded one opens it, [if necessary without the storage](earlier_backup_opens_with_later_route.md). The command also requests the following again after such a failure.

A promotion whenever all nodes support version 2 was rejected, since one of them can still be downgraded.

**Test** `backup.TestFailedActivationOpensOnlyANamedBackup`, `transfer.TestFailedPlannedMoveFollowsAgainAtClusterVersion1`, and the case of this name.

**Cost** If the command is interrupted before the failure, or the request came through the API, the following ends until `restore --follow`. `GenswitchRestoreFailing` fires meanwhile.
