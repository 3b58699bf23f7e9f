# A wrongly typed member kept an invalid line from protecting anything

**Found by** an independent model-run test of writes and permissions.

**Symptom** A redaction had a stray `"group": 42`, and the next line added a member, who read the old text.

**Cause** The router decoded an invalid line into typed fields, and stopped at the first mismatch.

**Fix** `withholding.ReadNames` reads `op`, `org` and `id` as raw values. The dependents are [withheld](../withheld-lines.md).

**Test** `router.TestScopeOfAnInvalidLineSelectsTheWithheldLines`.

**Cost** That of [withholding](../withheld-lines.md#cost).
