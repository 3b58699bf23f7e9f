# The query sample kept sorted listings of conditions

**Found by** an independent model-run test of open leads.

**Symptom** A sorted `status:open` was sampled, although no scheme changes its hits.

**Cause** Only `*` counted as a listing.

**Fix** The router reads the query with the attribute names of the answer's expansion.

**Test** `router.TestSortedListingOfConditionsIsNotSampled`.

**Cost** None.
