# An erasure by 5489277e missed a chunk that was being written to S3

**Found by** an independent model-run test of the fixes to restores.

**Symptom** Another cluster ran that release's `backup erase` during the write, and the chunk kept the text.

**Cause** That release [revokes no placeholder](late_chunk_keeps_erased_data.md), and the check after the write had been deleted.

**Fix** A node lists the erasure records again after its write.

**Test** `repository.TestWriteFindsAnErasureThatHasRevokedNoReservation`, and the case of this name.

**Cost** A second listing for each chunk. If the node dies during such a write, only `backup verify` finds the lines.
