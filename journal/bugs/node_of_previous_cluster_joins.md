# A node of an earlier cluster joined the restored one

**Found by** an independent model-run test of open leads.

**Symptom** After a restore with the same credentials, a node with its former disk became a member and served revoked documents.

**Cause** Neither registration nor Raft checked the cluster, and equal terms and indexes hid the different entries.

**Fix** Both are refused in [the handshake](router_uses_node_of_other_cluster.md). The identity file also stores the cluster ID, since a missing or
damaged `cluster-map` would otherwise let the node adopt any cluster with its old data.

**Test** `TestNodeOfEarlierClusterStaysOutWithoutItsStoredMap`.

**Cost** None beyond the handshake. The node keeps running and logs the refusal, since its own cluster may return.
