# A blank query with `filter: {}` had no hits

**Found by** an independent model-run test of the search API.

**Symptom.** A list view became empty when its last condition was removed.

**Cause.** The router tested the parsed filter, which is nil for `{}`. The Go client omitted an empty map.

**Fix.** Any filter object counts, and the client sends an empty map.

**Test.** `TestLargePageHasTheAttributesOfEveryHit` lists its documents this way.

**Cost.** None.
