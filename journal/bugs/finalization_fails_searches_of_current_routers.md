# `upgrade finalize` failed searches on a cluster without a fault

**Found by** the model-run test of [the refusal of searches of version 1](paused_router_searches_by_version_1_after_finalization.md), which caused it.

**Symptom** 2 to 5 searches got 503 at each finalization, if their token did not list the recency attribute.

**Cause** A search that had started at version 1 reached a finalized partition, and the router passed the refusal on.

**Fix** The router fetches the finalized map, and repeats a request without a cursor at version 2.

**Test** The script, and `TestRefusedSearchIsRepeatedAtVersion2UnlessItHasACursor`.

**Cost** One copy of each search request until the finalization. A request with a cursor of version 1 can still get 503 at that moment, and its repetition gets 410. So can any request get 503 whose router receives no new map within 2 s.
