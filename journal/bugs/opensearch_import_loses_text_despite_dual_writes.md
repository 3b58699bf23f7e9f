# An import from OpenSearch lost documents that changed

**Found by** an independent model-run test of the connectors.

**Symptom** With a replica and changing ACLs, five of eight imports lacked documents, and reported success.

**Cause** Pages came from either copy. One had already removed a document at its old sequence number, and the other did not show the new one yet.

**Fix** A shard's first page names its node through `explain`, and the others ask only that node. If it loses the shard, the index is refreshed before another copy is chosen. `_primary` is used only with segment replication: older releases lack it, and the primary can change unnoticed.

**Test** `TestShardIsReadFromOneCopyBetweenRefreshes`.

**Cost** A shard is read from one node.
