# A build that finished on restored disks discarded a router's newer map

**Found by** an independent model-run test of [the fix for lost maps](lost_map_revives_descendant_token.md), which caused it.

**Symptom** Without any request, the route went back, and neither `cluster --check` nor `recover` reported old disks.

**Cause** Every new configuration counted as a request.

**Fix** Only a change of the commands or tokens does, also for a configuration's origin.

**Test** `clustermap.TestLostMapUndoesOnlyRequestsAfterRestore`.

**Cost** None.
