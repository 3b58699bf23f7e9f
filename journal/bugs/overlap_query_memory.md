# A two-word query allocated 1.7 GiB under deep overlap

**Found by** an independent model-run test of the search engine.

**Symptom.** With windows that overlap 32 times, `0 OR null` on a body of 4 MB raised the node's peak memory by 1.7 GiB.

**Cause.** The increments of all positions of a range, one for each chunk, were in memory at once.

**Fix.** They are computed for 4,096 positions at a time, with a checkpoint in between. The growth is now 22 MiB.

**Test.** `TestDeepOverlapPassesCheckpointsWithinADocument`.

**Cost.** A chunk that spans two batches gets a slightly higher bound.
