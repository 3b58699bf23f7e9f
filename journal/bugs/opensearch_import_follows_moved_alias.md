# An import followed an alias to another index

**Found by** an independent model-run test of the connectors.

**Symptom** After an alias had moved to a reindexed copy, the import reported success with 1,000 of 6,000 documents.

**Cause** The index's UUID was read once, and the cursor's sequence number was then applied to another index.

**Fix** Each hit's `_index` is compared, and the UUID is read again after each shard's empty page. Requests keep the alias, whose filter would otherwise be lost.

**Test** `cli.TestImportFromOpenSearch/FailsIfAliasMoves`.

**Cost** One request for each shard.
