# After an outage, a schedule wrote to the controller's local directory

**Found by** an independent model-run check of the recovery fixes.

**Symptom** The file server stalled, and the controller restarted without its mount. The schedule took backups into the mount point, where `backup erase` then succeeded.

**Cause** The schedule created a missing repository, and a node that is silent does not object to it. [The previous fix](erase_succeeds_in_unmounted_directory.md) asked the nodes only while there was no backup.

**Fix** Only a request creates a repository, and every erasure asks the nodes.

**Test** `backup.TestScheduleCreatesNoRepository`, and the case of this name.

**Cost** A schedule whose repository has been deleted fails until `backup schedule` or `backup create` is repeated. `backup erase` refuses while any node lacks the mount, as `create` does.
`backup create` during such an outage needed [another fix](backup_during_outage_goes_to_unmounted_directory.md).
