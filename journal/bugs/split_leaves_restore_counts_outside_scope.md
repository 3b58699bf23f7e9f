# A split leaves a restore's line counts outside its scope

**Found by** `TestSeededFaultsBreakNoPromise/1`, once, when another organization's split overlapped an activation.

**Symptom** The restore of one organization cannot be activated: "the partitions have 0 lines of the restore, expected 12". The commit's check of received lines had the same defect.

**Cause** A split kept both line counts in the parent, but the controller sums them over the partitions that overlap the organization. If the child took all of the organization's keys,
the parent was no longer among those. No line was lost: in the failed run's store, partition 12 had the 12 writes and the count 0, and its ancestor 5 had the count 12.
The property test restored only whole clusters, whose scope overlaps every parent.

**Fix** The counts move to the child if the parent's new range is outside the scope.

**Test** `TestSplitKeepsLineCountsInPartitionsOfRestoredOrg`, and 12 new seeds of `TestRestoreHoldsItsLastCompleteBackupUnderSplitsSnapshotsAndLateRecords` that restore one organization.
Without the fix, 2 of the 4 split keys and 3 of those seeds fail.

**Rejected** Summing over all partitions: the restore of one organization would then depend on every partition's availability.

**Wrong guesses** A sum over a map without the child (`callScope` compares each reply's range with the map), a snapshot without the counts, and a late step record.
