# One node's silent storage delayed every scheduled backup by 45 s

**Found by** a model-run test of backups.

**Symptom** With one node whose storage did not answer, a schedule of 2 s took a backup about every 45 s.

**Cause** Only the job remembered a node's failure, and each backup is a new job.

**Fix** For 10 minutes, all jobs of the controller prefer other nodes to one whose call took over 10 s and failed in the storage. It is still tried once the others have failed.

**Test** `backup.TestLaterJobsAvoidANodeWhoseStorageHasStalled`. On three processes, of which one could write no chunk, one run of 85 s took 2 backups before the fix and 21 after it.

**Cost** One backup in 10 minutes still waits. A silent storage on the controller's own node stops the backups, and is reported.
