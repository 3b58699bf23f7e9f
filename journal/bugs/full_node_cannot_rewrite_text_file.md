# A full node deleted its replica for an erasure, but kept the erased text

**Found by** an independent model-run test of storage.

**Symptom** With 100 MiB free, the scrub failed for ever at a text file that the erased organization shared with another partition.

**Cause** A collection copied at most half of the free space. Under half of the smallest reserve, that is less than one file of 64 MiB.

**Fix** A scrub may copy up to two files' size while an eighth of the reserve stays free, which is also the limit for rewriting segments.

**Test** `TestScrubUsesOverHalfOfTheFreeSpaceForOneFile`.

**Cost** During the copy, less of the reserve is left for revocations. With under 96 MiB free, the text is [overwritten in place](erasure_waits_for_disk_without_free_byte.md).
