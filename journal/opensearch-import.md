# Resuming an import from OpenSearch

**Problem.** An import of a large index runs for hours, and must continue after a failure while the index changes. The options were reasoned through, and only the last was built.

| Option | Verdict |
| --- | --- |
| A scroll or a point in time | A snapshot, but it expires and is lost with a node, and then the import starts again. |
| Skipping the checkpoint's records, as for a file | Reads everything again, and fails after any change. |
| `search_after` on `_id` | Loads every ID into the source's heap. |
| `search_after` on `_seq_no`, one shard at a time | Chosen. The cursor is two integers, and a changed document moves ahead of it. |

**Wrong guesses.** `preference=_shards:0|NAME` was meant to keep all pages on one copy of the shard. OpenSearch 3.5.0 refuses a custom name there with 400, which only the test against a real server showed.
Copies refresh at different times, so a document that changes during the last page of its shard can be missed.

`_version` was first the default version. It counts OpenSearch's own writes, so it can exceed the application's, and a later revocation would then lose to the imported ACL.
