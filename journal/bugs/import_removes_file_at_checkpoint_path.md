# An import removed whatever was at the path of its checkpoint

**Found by** an independent model-run test of the commands.

**Symptom** `--checkpoint` with the path of a FIFO, or of any other file, deleted it.

**Cause** An import without `--resume` removed that path unread.

**Fix** The import refuses a path that is no regular file, or does not start like a checkpoint.

**Test** `transfer.TestImportReplacesNothingButACheckpoint`.

**Cost** A checkpoint whose first four bytes are damaged must be removed by hand.
