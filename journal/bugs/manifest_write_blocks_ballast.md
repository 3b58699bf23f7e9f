# A deadlock kept the ballast

**Found by** an independent model-run test of full disks.

**Symptom.** If a disk filled between a flush's table and its manifest, erased data stayed.

**Cause.** The manifest's write waits for space under a lock that Pebble's `Metrics` takes too. The goroutine that frees the ballast called it for the size of the tables.

**Fix.** Another goroutine measures that size.

**Test.** `TestTableSizeIsKnownWhileTheManifestWaitsForSpace`.

**Cost.** None.
