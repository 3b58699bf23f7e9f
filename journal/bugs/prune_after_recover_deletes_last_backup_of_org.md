# A pruning deleted the last backup of an organization that `recover` had closed

**Found by** a model-run test of [the fix that reports omitted scopes](backup_after_recover_omits_open_partitions.md). This entry also covers `schedule_prunes_last_backup_of_org_after_activation`.

**Symptom** After `recover` and a full backup that omitted the closed organization, `backup prune` deleted the only backup with its lost partition. A schedule did the same after `restore activate`, if the controller restarted before the next backup.

**Cause** Only the schedule had a check, and it read the cluster map, which does not say what the latest backup has.

**Fix** Every pruning keeps a backup for each of the `omitted_orgs` of the latest manifest. The target of a running restore that an operator has started is exempt: it may never be activated, and would stop all pruning.
So is the target of an ended one that no recovery has closed. The first version lacked that, and `TestDrillS3BaseBesideIncrementsErasureAndRestore` failed: a canceled restore kept an expired chain.

**Test** Both cases, and `TestPruningKeepsTheLastBackupOfEachOmittedOrg`.

**Cost** After a recovery has closed an organization, one older chain and its successors can stay until the next backup. `backup prune` does not say why it has kept them.
If the operator cancels the recovered scope and starts an ordinary restore of it, its last backup expires as usual.
