# `ENOSPC` from the sync of the store's directory panicked

**Found by** an independent model-run test of storage.

**Symptom** The node ended with a panic in `atomicfs.(*Marker).Move`, and exit code 2.

**Cause** The error of a full disk was passed to Pebble, which survives it after a flush, but not after it has moved a marker.

**Fix** The sync of the directory waits for space. A failed sync of the manifest or of a text file still ends the process with exit code 1: Linux may have dropped the pages, so a second sync would prove nothing. The format page said otherwise.

**Test** `TestSyncOfDirectoryWaitsForSpace`.

**Cost** None.
