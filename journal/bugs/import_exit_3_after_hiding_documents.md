# An import exited with 3 after it had hidden a document

**Found by** an independent model-run test of the commands.

**Symptom** Both lines of a file were refused, and the import reported that nothing had changed. A reader had lost the ticket.

**Cause** A failed line closed its register once a later one relied on it, and its item did not say so.

**Fix** A failed line changes nothing. A [withheld](../withheld-lines.md) or fenced line that closes a register has `"closed": true`, which counts as a write.

**Test** `transfer.TestWithheldRecordIsCountedButNotListed`, `ingest.TestWithheldLinesOnlyRevoke`.

**Cost** That of [withholding](../withheld-lines.md#cost).
