# After the finalization, a cursor always got 503 if the recency boost was 0

**Found by** the model-run test of [the refusal of searches of version 1](paused_router_searches_by_version_1_after_finalization.md), which caused it.

**Symptom** With `"boost": 0` and a token that does not list the recency attribute, each request with an earlier cursor got 503.

**Cause** The partition refused the search whenever the scheme named the attribute. The router ends such a cursor only if the boost applies.

**Fix** The partition refuses it only if the boost is positive. Other scores reveal nothing.

**Test** The script.

**Cost** None.
