# Deletions in a directory were not durable

**Found by** a model's reading of the file bucket. No power loss was run.

**Symptom** After a power loss of the file server, an unlisted chunk with erased lines could return although its pending record was gone.

**Cause** `deleteObjects` synced no directory.

**Fix** It syncs each directory from which it has deleted.

**Test** `repository.TestDeletionSyncsItsDirectories`.

**Cost** One sync for each directory and batch.
