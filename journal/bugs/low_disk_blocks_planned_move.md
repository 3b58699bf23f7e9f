# One low disk blocked a planned move

**Found by** an independent model-run test of the fixes for backups.

**Symptom** The runbook's new command waited without a reason.

**Cause** Only a promotion's lines are admitted as edits, and that command was none.

**Fix** [It is one now](failed_planned_move_stops_standby.md).

**Test** `e2e.TestStandbyOpensWithAnOlderBackupOnlyOnRequestOrWithoutItsRepository`.

**Cost** None.
