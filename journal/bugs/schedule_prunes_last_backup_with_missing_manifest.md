# A schedule pruned an organization's last backup while its manifest was missing

**Found by** the model-run test of the last fixes.

**Symptom** `recover` had closed the organization, so later backups omitted it. Putting the manifest back came too late.

**Cause** [The search for that backup](prune_after_recover_deletes_last_backup_of_org.md) skipped a damaged manifest.

**Fix** If that search has skipped one, and found no intact backup with the organization, the pruning deletes nothing.

**Test** The case of this name.

**Cost** The repository grows until the manifest is repaired, or a backup has the organization again.
