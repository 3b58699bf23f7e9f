# A half-closed client was told that every node is unhealthy

**Found by** an independent model-run test of reports.

**Symptom** `GET /v1/cluster` was 200 with unhealthy nodes, and `/readyz` was 503.

**Cause** net/http cancels a request's context at the end of its input, and the survey took a canceled call for an unreachable node.

**Fix** Both handlers ignore the cancellation. They end within 1.5 s anyway.

**Test** `router.TestHalfClosedClientGetsReadsAndSingleWrites`.

**Cost** Other requests of such a client still got 503. [The fix for searches](half_closed_search_is_refused.md) has replaced this one.
