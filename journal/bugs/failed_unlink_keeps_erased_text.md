# One failed unlink kept erased data until a restart

**Found by** an independent model-run test that checked recorded requests under disk faults.

**Symptom.** After one EIO from `unlinkat`, a text file or a table with an erased organization's data stayed on a running node.

**Cause.** The text files and Pebble forget a file before they remove it. So do the log's segments and discarded snapshots.

**Fix.** All four hand a failed removal to a `removal.Retrier`, which repeats it every second until it succeeds or its owner closes. None of them reuses a name.

**Test.** `store.TestErasedDataLeavesFilesWhoseFirstRemovalFails` and `wal.TestFailedRemovalOfSegmentIsRetried`. The call for snapshots has no test of its own.

**Cost.** None. [Another fix](failed_cleanup_keeps_erased_data.md) covers incomplete and damaged segment files.
