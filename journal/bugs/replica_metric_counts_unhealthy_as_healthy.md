# A metric counted unhealthy replicas as healthy

**Found by** an independent model-run test of operations.

**Symptom** `node_replicas` had followers where `genswitch cluster` showed `disconnected` or `indexing`.

**Cause** It used only the state of each replica's log.

**Fix** It applies `indexing`, `diverged` and `inconsistent`, by the function of `genswitch cluster`. A node cannot know that it is `disconnected`, since it sees a dead peer in the same way, so the control leader exports all states as `cluster_replicas`. The script reads that metric now.

**Test** `e2e.TestAuditReportsAndRepairsAGenerationThatLacksDocuments`, and the monitoring test's list of metrics.

**Cost** One more metric.

**Still open.** An independent check judged a script that read the new metric to be weaker than the original, since `node_replicas` still counts a disconnected replica as a follower. The original script stays an expected failure.
