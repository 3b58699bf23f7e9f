# After `restore activate`, a schedule pruned the last backup of an organization

**Symptom** `recover` had closed the organization, so the latest backup omitted it. The controller restarted between the activation and the next backup, and the schedule deleted the last one with it.

**Fix** Every pruning keeps a backup of each omitted organization. [Another entry](prune_after_recover_deletes_last_backup_of_org.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
