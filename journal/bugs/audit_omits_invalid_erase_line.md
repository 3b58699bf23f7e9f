# The audit log omitted an invalid `erase_org` line

**Found by** an independent model-run test of other tests' leads.

**Symptom** A line without a version got 400, and no entry.

**Cause** Only a parsed line was marked as an erasure.

**Fix** An invalid line is logged if its `op` can be read, with at most 256 characters of its `org`.

**Test** `TestInvalidErasureLineIsLogged`.

**Cost** None.
