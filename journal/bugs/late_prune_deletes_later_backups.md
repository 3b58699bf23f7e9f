# A late attempt of a finished pruning deleted later backups

**Found by** an independent model-run test of other tests' leads.

**Symptom** After a restart of the controller, a delayed `PUT` of a finished task with `keep_seconds` 0 deleted three later backups.

**Cause** Only the controller's memory had the task's ID.

**Fix** A pruning is recorded as a control change under its task's ID, with the first backup that it keeps. A repetition finishes that pruning and deletes no more, so a new controller can still resume it. With a sequence, an attempt whose ID never ran is refused after another pruning. Naming the latest backup in the request would need no record, but routers of the previous release refuse that field.

**Test** `e2e.TestLateBackupRequestsUndoNothing`.

**Cost** A reused task ID prunes nothing new for 256 control changes. An attempt without a sequence is recognized only for that long.
