# During an outage, `backup create` wrote to the controller's local directory

**Found by** a model-run reading of [the previous fix](backups_go_to_unmounted_directory_after_outage.md), and then reproduced on processes.

**Symptom** The file server stalled, and the controller restarted without its mount. The command exited with 0, and the shared repository lacked the backup.

**Cause** The controller created a repository in the mount point. Its check of the nodes ignored those that were silent, which were all the others.

**Fix** A repository without a backup must be read by two nodes, unless the cluster has only one. No other node can read a local directory. `backup erase`, `list` and `schedule` use the same check.

**Test** `backup.TestEmptyRepositoryNeedsASecondReader`, and the case of this name.

**Cost** The first backup fails while only one node reaches the storage. The empty repository stays in the mount point. One in which an earlier release has already stored a backup is not detected during an outage.
