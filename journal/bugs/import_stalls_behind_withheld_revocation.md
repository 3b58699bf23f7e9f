# A 503 of a whole request delayed an import's revocations

**Found by** an independent model-run test of the fixes to writes.

**Symptom** A removal in the next batch took 12 s instead of 1.5 s.

**Cause** A first fix failed the request until its put was admitted.

**Fix** [A closure replaces that 503](retried_put_passes_withheld_revocation.md).

**Test** `TestRetriedPutPassesNoWithheldRevocation` requires that the request does not fail.

**Cost** See the linked entry.
