# A split pauses the revocations of its partition

**Found by** not recorded.

**Symptom** While 450,000 documents split, a revocation took 0.5 and 0.7 s instead of 0.02 s.

**Cause** Records apply in order, and a replica learns the cut only from the split's record.

**Fix** Partial. The catalog is [divided beside the log](../partition-sizes.md#the-pause-of-a-split), and writes go to the store meanwhile. Searches still wait.

**Still open** On an idle machine with 32 cores, the slowest revocation took 6, 11, 13, 13, 14, 15, 16, 18, 20, 22, **37** and **37** ms, against 3 to 4 ms before the split. The bold runs missed the script's limit.
Writes still wait for the store's flush in apply. That is the likely cause, but no profile has confirmed it.

**Test** The script, which runs only by name because it usually passes, and `TestWritesProceedAndReadsWaitWhileASplitDividesTheCatalog`.
