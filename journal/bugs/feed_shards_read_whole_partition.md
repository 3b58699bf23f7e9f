# Each shard of the feed fetched all changes of its partitions

**Found by** an independent model-run test of the clients and connectors.

**Symptom** 16 readers made the router receive 1,850 MiB instead of 97, and got 429.

**Cause** The router dropped the other shards' changes only after it had received them.

**Fix** It sends the shard's key range, by which nodes already filter for backups. It was expected to need a new protocol for the signals that a cut takes from the changes, but those concern only a split organization, which is wholly inside or outside a shard.

**Test** `router.TestShardOfTheFeedRequestsOnlyItsKeys`.

**Cost** None. Each shard still scans its partitions' positions, without their texts.
