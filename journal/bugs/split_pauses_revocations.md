# A split pauses the revocations of its partition

**Found by** not recorded.

**Symptom** While 450,000 documents split, a revocation took 0.5 and 0.7 s instead of 0.02 s.

**Cause** Records apply in order, and a replica learns the cut only from the split's record.

**Fix** The catalog is [divided beside the log](../partition-sizes.md#the-pause-of-a-split), and writes go to the store meanwhile. Searches still wait.

**Test** The script, and `TestWritesProceedAndReadsWaitWhileASplitDividesTheCatalog`.
