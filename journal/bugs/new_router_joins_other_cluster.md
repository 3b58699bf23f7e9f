# A starting router joined another cluster

**Found by** a model-run review of the fixes to cluster identity.

**Symptom** Another cluster with the same credentials had taken one address of `--join`, and the other two were down. The router acknowledged a revocation in that cluster. An empty node chooses its cluster in the same way.

**Cause** The first map was accepted unless another seed contradicted it.

**Fix** A majority of the seeds must belong to the map's cluster. A silent seed does if the map lists its address, or an alias of it, for a member or among the last 256 former
addresses. So a router still starts with one live node, also after `recover` or a replacement. A seed without a map is not counted. The log and the router's 503 name the unknown addresses.

**Test** `clustermap.TestMinorityOfSeedsMustKnowTheSilentOnes`.

**Cost** A new process waits while half of its seeds are silent and unknown to the cluster, such as nodes that have never started, or that left under an earlier version.

**Limits** A router or empty node stores nothing, so its only inputs are its flags, its credentials and the seeds' answers. Cluster IDs are random. Each row has two runs with equal inputs
and opposite correct results, so every rule fails one of them.

| Inputs | It must join | It must not join | Expected failure |
| --- | --- | --- | --- |
| `--join a`; `a` answers for cluster Y | Y is the only cluster | The router was meant for X, whose address Y took | `other_cluster_has_most_join_addresses` |
| `--join a,b`; `a` answers for Y, which never had `b`; `b` is silent | `b` is a mistake, or left under an earlier version | `b` is a stopped node of X, and Y took `a` | `router_waits_for_unknown_join_addresses` |

The first row's inputs are those of every ordinary start, so it joins. The second is rare either way, so it waits and names the address, which loses nothing. Separate credentials tell the clusters apart.

**Options not taken** Requiring a majority of answers would keep routers from starting during the loss of the control group, when the partitions still serve.

**Replaced** by [the cluster ID in the credentials](../cluster-id.md), which closes both rows.
