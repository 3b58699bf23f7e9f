# `explain` was 503 while its generation was dropped

**Found by** a model-run reading of the router, then reproduced on processes.

**Symptom** Over 40 builds and drops, 49 requests that named the generation got 503, and 4 got 410. Searches got only 200 and `generation_not_ready`.

**Cause** The router takes the scheme from its own map, which can be ahead of the partitions or behind them. `explain` also lacked the search's handling of partitions that disagree.

**Fix** Both share `followGenerationChanges`, and a router whose map is behind fetches a newer one.

**Test** `router.TestExplainDuringDropAnswersLikeSearch` and `router.TestExplainWaitsForMapWithItsGeneration`.

**Cost** A router that cannot get the newer map answers 503 at the request's timeout, not at once.
