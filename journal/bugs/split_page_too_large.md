# A legal page was refused after a split

**Found by** an independent model-run test of the search engine.

**Symptom.** A page with 12 MB of attributes got 413 once its organization had eight partitions (also `split_org_refuses_valid_page`).

**Cause.** Every partition of a call charged a whole page of candidates, and all its facets, to the one limit.

**Fix.** The scoring answers share 30 MiB of attributes, and `FetchTexts` returns the rest for the merged page. If such a hit has been written since, the round
is repeated, or when overdue the hit is omitted and the page is stale. If facets exceed a message, fewer partitions count at a time.

**Test.** `TestAttributesBeyondTheBudgetComeWithTheTexts`, `TestSupersededAttributesRepeatTheRound`, `TestFacetsThatExceedAMessageAreCountedInBatches`,
`TestLargePageHasTheAttributesOfEveryHit`.

**Cost.** Further rounds for very large facets.
