# After a restore, a repeated invalid line hid its corrected document

**Found by** an independent model-run test of writes and permissions.

**Symptom** The source sent an invalid line, a membership and the correction again. On the restored cluster, the document then awaited a version that did not exist.

**Cause** Documents remembered the hashes of invalid lines to recognize their repetition, and backups omitted those.

**Fix** An invalid line changes no register, so nothing needs to recognize it. The script's setup expects its dependents to be [withheld](../withheld-lines.md).

**Test** `e2e.TestRepeatedInvalidLineDoesNotUndoItsCorrection`, whose last step repeats a line that the document has never seen.

**Cost** That of [withholding](../withheld-lines.md#cost).
