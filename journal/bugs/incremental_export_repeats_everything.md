# With one idle shard, every incremental export was a full one

**Found by** an independent model-run test of backups.

**Symptom.** Increments of one change had 1,001, 1,002 and 1,003.

**Cause.** The printed position is the least of the shards', and an idle shard stayed at its last record.

**Fix.** Each round starts with a page of one change of the whole feed, which closes every partition up to the last change.

**Test.** `e2e.TestIncrementalExportContinuesOnlyItsOwnHistory`.

**Cost.** One read and at most two empty records for each partition and round.
