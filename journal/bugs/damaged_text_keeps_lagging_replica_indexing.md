# A lagging replica never finishes indexing a text that is damaged everywhere

**Found by** the model that wrote [the copy for an unreadable text](unreadable_text_stops_searches_after_replacements.md), as its limit.

**Symptom** A text is written while one node is stopped, and is then damaged on both other replicas. After its snapshot, that node stays `indexing` until the document is edited or deleted.

**Cause** A replica that [lacks less than a fifth of its text](interrupted_copy_keeps_replica_indexing.md) copies no segments, and its round retries the unreadable text.

**Fix** Open: not reached.

**Test** The script, an expected failure. Its control leaves the text intact on one replica.
