# One refused query failed a comparison, and the sample omitted others

**Found by** an independent model-run test of switches.

**Symptom** A sampled query whose ten hits exceeded the page limit made the whole comparison 413. Queries with `sort` or `min_matching_words` were not sampled.

**Cause** Only overload counted as a refusal, and an explicit default counted as another kind of query.

**Fix** `too_large` skips the query, and `min_matching_words: 1` is sampled. A compared query has no field for the others, so their omission stays, and is now documented.

**Test** `router.TestComparisonSkipsRefusedQueryButNotRefusedGeneration` and `router.TestQueryWithDefaultMinMatchingWordsIsSampled`.

**Cost** None.
