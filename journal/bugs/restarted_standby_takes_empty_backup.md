# A restarted standby took an empty backup

**Found by** an independent model-run test of the operator's tools.

**Symptom** Between `restore cancel` and `restore --follow`, its schedule took a backup without lines. After the promotion, that passed for the first backup for an hour.

**Cause** Schedules were suspended only while a restore existed.

**Fix** After a canceled restore of the cluster, they wait until it has data. A backup from before an active restore postpones no other.

**Test** `e2e.TestStandbyKeepsItsGenerationsAndItsSchedule` and `backup.TestBackupFromBeforeARestorePostponesNone`.

**Cost** While it is empty, such a cluster inspects its partitions every second.
