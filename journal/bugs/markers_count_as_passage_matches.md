# A search with one match got 413 for millions of matches

**Found by** an independent model-run test of the fixes for memory.

**Symptom** Under `technical`, passages of 8 MB of `0x0 0x0 0x1` were refused for a query of one word. It was a regression of [the fix for passages](one_passage_search_exceeds_node_memory.md), and in no release.

**Cause** The markers that order an identifier's parts were kept for every query, and counted toward the limit.

**Fix** They are kept only for a query with a sequence of parts.

**Test** `search.TestMarkersOfOtherIdentifiersAreNoMatchesOfAWord`.

**Cost** Such a query, like `getUser`, can still get 413 for the passages of that document.
