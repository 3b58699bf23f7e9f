# A planned move was refused while the primary's schedule ran

**Found by** [a model-run test of the operator's tools](planned_move_refuses_its_backup.md).

**Symptom** The writes had stopped, but the standby had loaded later backups without changes, so `restore --backup N --activate` was refused.

**Cause** The cluster opens only the backup that a request names.

**Fix** After that refusal, the command lists the backups up to the loaded one. If they have no line and the same active generation, it names the loaded one, and repeats that if the standby has moved on.
Doing so in the controller was rejected: the previous release's command would report the promotion as failed.

**Test** `transfer.TestOnlyEmptyIncrementsMakeALaterBackupEqual`, and the case of this name.

**Cost** The API still refuses, and so does the command if a full backup, or about 1,000 backups, lie between.
