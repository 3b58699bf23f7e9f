# A starting router joined another cluster

**Found by** a model-run review of the fixes to cluster identity.

**Symptom** Another cluster with the same credentials had taken one address of `--join`, and the other two were down. The router acknowledged a revocation in that cluster. An empty node chooses its cluster in the same way.

**Cause** The first map was accepted unless another seed contradicted it.

**Fix** A majority of the seeds must belong to the map's cluster. A silent seed does if the map lists its address, or an alias of it, for a member or among the last 256 former
addresses. So a router still starts with one live node, also after `recover` or a replacement. A seed without a map is not counted. The log and the router's 503 name the unknown addresses.

**Test** `clustermap.TestMinorityOfSeedsMustKnowTheSilentOnes`.

**Cost** A new process waits while half of its seeds are silent and unknown to the cluster, such as nodes that have never started, or that left under an earlier version.

**Limit** A router stores nothing, so its only inputs are its flags, its credentials and the seeds' answers. If the other cluster has, or had, most of those addresses, these inputs
equal those of its own router with an outdated `--join`, or of one that the operator moves to a restored cluster. Any rule that admits those admits this one. Separate credentials tell them apart.

**Options not taken** Requiring a majority of answers would keep routers from starting during the loss of the control group, when the partitions still serve.
