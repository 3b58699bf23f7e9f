# An export failed while an organization was written faster than it was read

**Found by** the export's benchmarks, and reproduced by an independent model-run test of backups.

**Symptom.** With a destination that accepted 1 MB/s, and 4 MB of documents rewritten each second, the export ended with "did not catch up with new writes".

**Cause.** A write moves its register to the end of the feed, so a reader had a complete state only once it overtook the writer.

**Fix.** After its first pass, a shard that has not caught up asks for `snapshot=new`. The router reads a cut as it does for
[a caught-up page](backup_publishes_text_before_redaction.md), and one replica of each partition keeps its store snapshot. A hedge can keep another state, so the router confirms the one that it read.
The following pages read those. Their cursor is in the `snapshot` parameter: routers store nothing, and find the replica by asking in turn. `next` is valid in every later state, so a lost
snapshot only costs a new one. A replica keeps at most 64, for 10 idle minutes, and discards them on an erasure, split, restore, low disk or shutdown, or when a scrub has waited for 30 s.

**Test.** `e2e.TestExportFinishesUnderFasterWrites` rewrites every document for each exported page. `e2e.TestBackupUnderWritesGrantsOnlyAccessThatExisted` also reads snapshots in pages of two changes.
`e2e.TestFeedContinuesAfterItsSnapshotIsLost` and `replica.TestFeedSnapshotsAreBounded` cover their end.

**Cost.** While a node keeps a snapshot, it frees no replaced text of any partition. After an abandoned export that lasts for 10 minutes, or until the disk is low. A read of a snapshot may ask
every replica before the right one.

**Failed attempts.** On paper: spooling to a local file helps only with a slow destination. A snapshot from the start retains garbage for the whole export. Node IDs in the snapshot's name would
save the lookups, but grow with the partitions.
