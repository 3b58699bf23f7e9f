# Exactly 1 MiB of facet strings got 413

**Found by** an independent model-run test of the documented limits.

**Symptom.** Distinct strings of exactly the limit were refused.

**Cause.** The type tag of each encoded value counted too.

**Fix.** It no longer does.

**Test.** `TestFacetAcceptsStringsOfExactlyTheLimit`.

**Cost.** None.
