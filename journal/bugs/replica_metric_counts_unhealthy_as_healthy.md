# A metric counted unhealthy replicas as healthy

**Found by** an independent model-run test of operations.

**Symptom** `node_replicas` had followers where `genswitch cluster` showed `disconnected` or `indexing`.

**Cause** It used only the state of each replica's log.

**Fix** A scrape applies the function of `genswitch cluster` to the node's own replicas. It asks their leaders, which know who is `lagging`. A node sees a dead peer and a broken link in the same way,
so it asks the other voters to forward a call to that peer: if one gets an answer, the replica is `disconnected`.

**Test** `clustermap.TestNodeLearnsTheStatesOfItsReplicasFromItsPeers`, `e2e.TestAuditReportsAndRepairsAGenerationThatLacksDocuments`, and the case of this name, which alone covers the forwarded call.

**Cost** One call to each leader for each scrape, which waits up to 1 s for a silent one. Unlike `genswitch cluster`, a scrape tests no link that the groups do not use.

**Failed attempt** The first fix only added `cluster_replicas` on the control leader, and changed the script to read that. An independent check judged that weaker than the original script.
