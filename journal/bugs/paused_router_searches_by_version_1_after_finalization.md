# A paused router searched and repaired by the rules of cluster version 1 after the finalization

**Found by** a model-run test of a lead from [the same bug in writes](paused_router_writes_version_1_after_finalization.md). This entry also covers `paused_router_refuses_fence_after_finalization`.

**Symptom** After `upgrade finalize`, a resumed router's scores [revealed a recency attribute](scores_reveal_unlisted_recency_attribute.md) in 16 of 16 searches. It also refused `add_fence` with the advice to finalize.

**Cause** Both follow the router's map, and the finalization waits only for the partitions.

**Fix** A finalized partition refuses exactly those searches of version 1 that would reveal the attribute. Before it refuses `add_fence`, a router asks the control group for its map.
Raising the base revision of the recent revocations would stop every outdated router, but would fail requests of all tokens at each finalization.

**Test** Both cases.

**Cost** Such tokens can get 503 with a cursor, or if their router [cannot fetch the map](finalization_fails_searches_of_current_routers.md). Its other searches have the previous release's results until then.
