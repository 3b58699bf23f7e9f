# Restores of organizations starved the backups

**Found by** an independent model-run test of backups.

**Symptom** While organizations were restored one after another, no backup ended for 36 of 40 s, and no failure showed.

**Cause** A restore that begins during a backup makes that start again, which had no limit.

**Fix** After a restart, new restores wait for the backup, for up to 20 s. After 100 restarts it reports a failure. Letting partitions omit whatever is closed could copy half of a split organization.

**Test** `backup.TestRestartedBackupDelaysNewRestores`.

**Cost** That wait.
