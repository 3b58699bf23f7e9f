# After `recover`, successful backups omitted an organization that took writes

**Found by** the model-run test of the operator's tools. This entry also covers `recover_silently_stops_backup_schedule`.

**Symptom** `recover` had closed one partition of a restored organization, and the others acknowledged writes. `backup create` exited with 0 without them. If the scope was the cluster, its schedule stopped without a failure or a metric.

**Cause** Backups omit the scope of every running restore, and schedules wait for that of a cluster, since such a scope takes no write. That is false for a restore that a recovery has started.

**Fix** While such a restore waits for the operator, `recover` warns, `backup create` fails, and a schedule reports a failure, and [keeps the last backup of that scope](prune_after_recover_deletes_last_backup_of_org.md). The other organizations are still saved: one closed scope must not stop their backups and erasures.
Saving the open partitions was rejected, since that can be the documents of a split organization without its memberships.

**Test** `backup.TestScheduleFailsAndKeepsTheLastBackupOfAScopeThatARecoveryHasClosed`, and both cases.

**Cost** A backup that overlaps the activation or cancellation of that restore omits the scope without a failure, like any restore's. The next one has it.
