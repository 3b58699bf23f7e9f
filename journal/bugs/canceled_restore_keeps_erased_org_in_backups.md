# After a canceled restore, a schedule missed the last erasure

**Found by** an independent model-run test of the fixes for backups.

**Symptom** A cluster that had once canceled a restore erased its only organization. Its schedule took no further backup.

**Cause** [The wait of an empty standby](restarted_standby_takes_empty_backup.md) applied to every backup.

**Fix** It applies only to a repository's first.

**Test** `e2e.TestCanceledRestoreKeepsNoErasureFromASchedule`.

**Cost** None.
