# A link that failed in one direction blocked rebuilds and cutovers

**Found by** an independent model-run test of scale.

**Symptom.** A follower that could not connect to its leader got no entries. Builds stayed `building`, and cutovers got 409.

**Cause.** The follower still received heartbeats, so it did not campaign, and the leadership did not move. The controller reached it, and so waited
for it.

**Fix.** Readiness needs [only a majority](k11_slow_node_blocks_readiness.md). A replica that has not applied the gate's record after 4 s counts as
unreachable: it passes no read barrier either.

**Test.** `replica.TestReplicaWithoutTheVerificationRecordCountsAsUnreachable`.

**Cost.** A build takes 10 s longer, and a gate 4 s. The leadership still does not move, so the follower stays behind until the link works.
