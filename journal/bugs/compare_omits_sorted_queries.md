# A comparison passed although every sorted search became empty

**Found by** an independent model-run test of switches. [The first fix](compare_omits_or_fails_on_answered_queries.md) only documented it.

**Symptom** The candidate found nothing for two of three recent searches, one with `sort` and one with `min_matching_words`. `compare --min-overlap 0.9` reported 100% and none skipped.

**Cause** A compared query had no field for either option, so the routers did not sample such searches.

**Fix** It has both fields, and the console sends them when it opens a changed query. The same comparison reports 33% and exits with 1. A sorted listing without words is still not sampled:
no scheme changes it, so it would only raise the mean.

**Test** `router.TestComparisonRepeatsSortAndMinMatchingWordsOfSampledQuery`.

**Cost** Two optional fields in the API. An earlier Go client drops them, and compares those queries without the options. The mirror also repeats such searches, within its 2 a second.
