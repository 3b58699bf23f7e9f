# One foreign address of a name decided the cluster

**Found by** an independent model-run test of the fixes to identity and switches.

**Symptom** With one name in `--join` for one foreign and two silent nodes, a router acknowledged a revocation in the other cluster.

**Cause** `checkSilentSeeds` counted names, and one answer decided for a name.

**Fix** A name counts against the cluster if most of its addresses, in each address family, are silent and unknown to it.

**Test** `clustermap.TestMinorityOfSeedsMustKnowTheSilentOnes`.

**Cost** More lookups at a start beside silent nodes. One answer of two addresses still counts for the cluster, since a machine may have both.
