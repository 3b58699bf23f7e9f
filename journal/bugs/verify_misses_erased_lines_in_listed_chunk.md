# `backup verify` missed erased lines in a listed chunk

**Found by** the model-run test of the operator's tools.

**Symptom** A gateway delivered the first attempt of a write after the erasure, and overwrote the redacted chunk. `verify` exited with 0.

**Cause** The write was unconditional, and `verify` looked for erased lines only in unlisted chunks.

**Fix** [The write is conditional](late_chunk_keeps_erased_data.md). The node that verifies a listed chunk also looks for the organizations of the completed erasures that cover its backup, which finds an object that was put back too.

**Test** `backup.TestVerificationFindsErasedLinesInAChunkThatWasPutBack`, and the case of this name.

**Cost** Two fields in a call. A node of the previous release ignores them, and reports nothing.
