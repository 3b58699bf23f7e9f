# A damaged manifest hid rows of the store

**Found by** the [simulator](../simulator.md), in seed 104, whose `corrupt_store` flipped a bit in the last record of Pebble's manifest.

**Symptom** The node opened its store without an error and without rows that it had. Its replica diverged, and a later compaction panicked with "out of order".

**Cause** A manifest's first record lists the tables, and only the second has the last sequence number. Pebble takes a damaged last record for a torn write, so it opened with a sequence number below those of its tables.
The sync count marker detects such a loss, but the store had flushed without a `Sync` and had no marker yet.

**Fix** `kv.Open` reports corruption if a table has a sequence number that reads do not see. The node then rejoins as after any other damage.

**Test** `TestManifestWithoutLastSequenceNumberIsCorruption`.
