# After `recover`, a backup schedule stopped without a failure

**Symptom** `recover` had closed one partition of a restored cluster. The others acknowledged writes, and the schedule took no backup.

**Fix** The schedule reports a failure, and [keeps the last backup of that scope](prune_after_recover_deletes_last_backup_of_org.md). [Another entry](backup_after_recover_omits_open_partitions.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
