# A paused node stored erased data again

**Found by** an independent model-run test of backups.

**Symptom** A node was paused while it wrote a chunk. After the erasure, it resumed, and an unlisted chunk had the text.

**Cause** A write whose temporary file had been deleted started again. A node that was paused before its write would have had the same effect.

**Fix** That write now fails. After every chunk, the node lists the erasure records and empties the chunk's erased lines. A record precedes the erasure's own listing, so one of the two sees the other. Deleting a chunk whose manifest exists would have missed an unfinished base.

**Test** `backup.TestLateChunkHasNoErasedLines` and `repository.TestWriteFailsAfterTheDeletionOfItsTemporaryFile`, which replaces a test that expected the repetition.

**Cost** One listing for each chunk. A write that arrives after its node has died, or 5 s after its call has ended, stays until `backup erase` or a pruning.
