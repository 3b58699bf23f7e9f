# Nodes with different damaged texts reopened their data for ever

**Found by** an independent model-run test of storage.

**Symptom** Each of three nodes had to index a text that was damaged only on it. Each served for a millisecond in 4.5 s, and searches got 503.

**Cause** The indexer took a text that no peer had supplied for a fatal error. So every member was closed when another asked it for a text.

**Fix** The task is repeated after a delay, like that of a failed worker, and the member stays open.

**Test** `TestUnreadableTextIsIndexedOnceAPeerAnswers`.

**Cost** A text that is damaged on every replica keeps its organization's index behind until the document is edited or deleted.
