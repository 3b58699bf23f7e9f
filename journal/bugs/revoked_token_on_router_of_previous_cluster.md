# A router of an earlier cluster served the new one

**Found by** an independent model-run test of permissions.

**Symptom** A router that kept running through `init` stayed ready, and accepted a token that the new cluster had revoked.

**Cause** It ignored the new cluster's maps, but renewed its lease against that cluster's lower revisions.

**Fix** The nodes refuse it in [the handshake](router_uses_node_of_other_cluster.md), so its lease ends. `/readyz` and its 503 responses name both
clusters.

**Test** `TestConnectionsStayWithinOneCluster`.

**Cost** Such a router answers 503 until it is restarted.
