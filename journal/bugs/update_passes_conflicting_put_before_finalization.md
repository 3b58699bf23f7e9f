# Before the finalization, an attribute update passed a conflicting put

**Found by** the model-run test of the core.

**Symptom** A redaction got 409, the update behind it 200, and the previous text was found with the new attributes.

**Cause** In record format 4, a conflicting edit hid its document only before an ACL or a membership change.

**Fix** It does so before any later edit of that document too.

**Test** `ingest.TestConflictOfClusterVersion1HidesItsDocumentFromALaterUpdate`, and the case of this name.

**Cost** Until the finalization, three different puts of one version in a record hide their document until its next version.
