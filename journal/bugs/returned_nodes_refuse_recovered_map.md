# Nodes that `recover` had removed refused the recovered map

**Found by** an independent model-run test of [the fix for lost maps](lost_map_revives_descendant_token.md), which caused it.

**Symptom** Two returning nodes served as a second cluster, although a router offered them the map that retires them.

**Cause** That map lacked their last request, so they took it for a lost one.

**Fix** A node accepts the map of a later recovery that retires it.

**Test** `clustermap.TestOnlyNodeThatRecoveryRemovedAcceptsItsMapFromRouter`.

**Cost** A restore of such a node's disk from before the recovery needs the routers stopped.
