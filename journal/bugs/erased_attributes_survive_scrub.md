# Erased attributes stayed in a table after the scrub

**Found by** an independent model-run test of erasure.

**Symptom.** After an erasure during the transfer of a snapshot, a table of the sender kept an attribute in 3 of 8 runs.

**Cause.** The open snapshot let a key and its tombstone reach the last level in one table. The scrub flushed a key at each end of the key space, and
Pebble rewrote only the tables that those overlapped.

**Fix.** The scrub flushes a range-key tombstone over the whole key space, which overlaps every table and deletes nothing. A relocation had a related
race, found by reading: it could append a text that had been swept meanwhile to a file that the scrub had not sealed. It now checks before it writes.

**Test.** `TestScrubRewritesTableThatSnapshotHasFilledWithDeletedKeys`.

**Cost.** Every scrub rewrites all tables.
