# A sample of seeds chose the minority

**Found by** an independent model-run test of the fixes to identity and switches.

**Symptom** With four foreign nodes among nine, 43 of 180 router starts joined the other cluster.

**Cause** The majority of a sample of seven decided.

**Fix** A sample can only confirm a cluster whose map lists most addresses. Otherwise all seeds are asked.

**Test** `clustermap.TestSampleOfSeedsNeverSelectsMinority`.

**Cost** A process whose `--join` is mostly unknown to the cluster connects to every address of it.
