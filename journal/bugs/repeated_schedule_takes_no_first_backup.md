# A repeated `backup schedule` took no first backup of a recreated repository

**Found by** an independent model-run check of the recovery fixes.

**Symptom** The command created the deleted repository again, and no backup followed until the former interval had ended.

**Cause** An equal schedule does not restart its worker, which kept sleeping after [the last backup was forgotten](schedule_reports_backup_of_deleted_repository.md).

**Fix** A new repository at the URL wakes that worker.

**Test** `backup.TestLastBackupOfADeletedRepositoryIsForgotten`, and the case of this name.

**Cost** None.
