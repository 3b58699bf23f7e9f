# A failed sync of the store's directory panicked

**Found by** an independent model-run test that checked recorded requests under disk faults.

**Symptom.** One EIO from the `fsync` of the store's directory ended the node with a stack trace and exit code 2, the code for wrong flags.

**Cause.** Pebble's `atomicfs.Marker.Move` panics on that error, without calling the logger's `Fatalf`.

**Fix.** The store's filesystem wrapper logs a failed sync of a directory, and exits with 1.

**Test.** `store.TestFailedSyncOfMarkerExitsWithOne`.

**Cost.** None. The wrapper still returns a full disk's error, because Pebble retries a flush after it. In `Marker.Move`, that error would still panic.
