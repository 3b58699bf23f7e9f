# Replicas from a snapshot without a text never finished indexing

**Found by** the model-run test of [snapshots that omit a text](unreadable_text_keeps_replica_lagging.md).

**Symptom** In a partition of under 64 KiB, each replaced disk stayed `indexing`. After the third, the organization's searches got 503.

**Cause** Such a partition copied no segments, and its round retried the unreadable text for ever. I had seen the state, and wrongly taken it for harmless since the other replicas answered.

**Fix** The first scan of such a replica reads its texts, and copies the segments of a peer if one is unreadable.

**Test** The script.

**Limit** If no peer's segments have the document, or a lagging replica lacks too little for a copy, that organization's round still waits for an edit or a delete of it.

**Cost** Up to 64 KiB of reads for a new replica.
