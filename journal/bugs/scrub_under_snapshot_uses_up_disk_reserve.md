# A scrub under a snapshot used up the disk reserve

**Found by** a model's reading of the code, and reproduced in a test of the store.

**Symptom.** While a snapshot of the feed or of a transfer was open, a scrub copied all text files with garbage, and could delete none.

**Cause.** Each collection was limited by the free space, on the assumption that the previous one had freed its inputs.

**Fix.** Under twice the reserve, no collection starts while a snapshot retains the inputs of an earlier one. A scrub then overwrites the remaining garbage
in place, after the snapshot. One collection can still take its share of the reserve until the snapshot ends.

**Test.** `TestScrubUnderSnapshotStaysWithinTheFreeSpace`.

**Cost.** The overwritten bytes are freed only by a later collection.
