# After a restore of all disks, a cursor continued in another generation

**Found by** an independent model-run test of restores.

**Symptom** The two pages had 17 hits for 20 documents.

**Cause** Restored disks keep the cluster ID, and assign the lost generation's ID again.

**Fix** A cursor also holds its generation's snapshot timestamp, and is `generation_gone` if that differs.

**Test** `router.TestCursorDoesNotContinueInGenerationWithReusedID`.

**Cost** A cursor is 8 bytes longer. A router whose map does not have the generation yet cannot make this check.
