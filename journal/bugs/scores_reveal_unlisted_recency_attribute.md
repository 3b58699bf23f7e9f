# Scores revealed a recency attribute that the token omits

**Found by** an independent model-run test of open leads.

**Symptom** The ratio of two scores gave a timestamp to the second, although a filter on it was 403.

**Cause** The boost ignored the token's `attributes`.

**Fix** A request whose scope omits the attribute is ranked without that boost. Similar documents did not send the scope at all, and now do.

**Test** `search.TestRecencyNeedsItsAttributeInTheScope`, `router.TestEverySearchOfATokenHasItsScopeAndVersion2`.

**Cost** Such tokens lose the ranking by recency. It acts from cluster version 2. Their cursors from before then are `generation_gone` in a generation with recency, since they would keep the boost.
