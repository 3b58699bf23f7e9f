# `recover` undid a rollback that a running router had acknowledged

**Found by** the script of [the previous bug](recovery_undoes_rollback_that_router_knows.md), which failed in 3 of 260 runs.

**Symptom** The rejected generation was active again. In each failure, the router had reported map version 8 as lost, and otherwise 10.

**Cause** A router acknowledged a rollback without having its map. Its poll was at the stopped node, which costs 50 ms, or 3 s if that node is silent. The other two nodes were lost within that time.

**Fix** A router answers a cutover, a rollback or a token's revocation with 200 only once its own map has the change. It asks all members of the control group for that.
The watcher also records an overtaken map while it replaces it. The goroutine that compared consecutive maps could skip one; that was only read.

**Test** `router.TestSwitchIsAcknowledgedOnlyWithItsMap`, `clustermap.TestRouterKeepsTheLastMapBeforeARecovery`, and the case of this name, which failed in 4 of 4 runs.

**Cost** At most one more round trip. A router that gets no map within 2 s answers 503 for a committed change, which is safe to repeat.
