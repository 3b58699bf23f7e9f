# `recover` left the cluster closed beside a running restore

**Found by** an independent model-run check of the restore fixes.

**Symptom** A partition had missed a promotion, and an organization's restore was running. After `recover`, reads got 503, and no listed restore could open the partition.

**Cause** A regression: the partition now stays closed, but only the recovery gave it a new restore, and it skipped a scope that a running restore overlapped.

**Fix** In a recovered cluster, the controller repeats that step whenever a restore ends, and when its term starts. Canceling the overlapping restore instead could have emptied a standby.

**Test** `restore.TestEndOfARestoreRepeatsTheAdoptionAfterARecovery` covers the condition, and the script the whole path.

**Cost** The closed scope is not listed until the overlapping restore has ended.
