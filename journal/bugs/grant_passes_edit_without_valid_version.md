# A grant passed an edit without a valid version or op

**Found by** an independent model-run test of writes and permissions.

**Symptom** A redaction had the version `8.0` or the op `PUT`, and the next line added a member, who read the old text.

**Cause** The router guessed from an invalid line which version to await. Without one it protected nothing.

**Fix** Only the names of an invalid line are read, and its dependents are [withheld](../withheld-lines.md).

**Test** `router.TestScopeOfAnInvalidLineSelectsTheWithheldLines`, `e2e.TestNoGrantPassesAnInvalidOrConflictingLine`.

**Cost** That of [withholding](../withheld-lines.md#cost).
