# One damaged text blocks the replacement of a dead node

**Found by** the model that wrote [the fix for snapshots](unreadable_text_keeps_replica_lagging.md), as its limit.

**Symptom** A text is damaged on both running replicas, and the third node is dead. Its drain gives the partition no third replica until the document is edited or deleted.

**Cause** A snapshot omits a text only once every voter and learner has answered that it has no intact copy.

**Fix** Open: not reached. Omitting the text after any failed fetch was rejected, since the silent replica may have the only intact copy.

**Test** The script, an expected failure. Its control leaves the text intact on one running replica.
