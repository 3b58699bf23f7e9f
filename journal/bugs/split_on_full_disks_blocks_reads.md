# A split on full disks stopped the partition's searches

**Found by** an independent model-run test of storage.

**Symptom.** With no free byte on three disks, `org split` made every search a 503.

**Cause.** A split was admitted like a revocation. Applying it waits for a flush, and reads wait for that.

**Fix.** A leader proposes a split only while a majority has space for edits.

**Test.** `TestForkIsRefusedOnFullDisks`.

**Cost.** No partition splits while a majority of its replicas is under the reserve.
