# Silent storage delayed a running promotion by 135 s

**Found by** an independent model-run test of backups.

**Symptom** The storage fell silent a second after `restore activate`, which then outlasted its timeout.

**Cause** Only the first lookup had the bound of 3 s.

**Fix** The nodes probe the repository during a promotion, and 3 s without a success [refuse it](../promotion.md). A repeated command then opens the standby.

**Test** The case `silent_storage_delays_running_promotion`, which now also expects the exit codes 3 and 0.

**Cost** A second command.
