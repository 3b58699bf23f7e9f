# An invalid line that was repeated under overload hid its corrected document

**Found by** an independent model-run test of writes and permissions.

**Symptom** A batch with an invalid put was sent again while the router refused edits. The corrected document then awaited a version that did not exist.

**Cause** The router had no hash of a line whose content it had dropped, so the repetition counted as a reuse of the stored version.

**Fix** An invalid line changes no register, so nothing needs to recognize it. The script's setup expects its dependents to be [withheld](../withheld-lines.md).

**Test** `e2e.TestRepeatedInvalidLineDoesNotUndoItsCorrection`, whose last step repeats a line that the document has never seen.

**Cost** That of [withholding](../withheld-lines.md#cost).
