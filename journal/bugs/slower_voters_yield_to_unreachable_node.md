# A node that accepted no connections led all groups if its disk was the fastest

**Found by** an independent model-run check of the replication fixes.

**Symptom** With syncs of 30 ms on the two other nodes, every revocation failed for as long as the firewall rule existed.

**Cause** [The earlier fix](unreachable_leader_keeps_partitions.md) compared connectivity last, so a difference in delay decided first, in both directions.

**Fix** Connectivity is compared after disk space, and before delays.

**Test** `TestLeaderYieldsOnlyToVoterThatWouldServeBetter`.

**Cost** A slow leader keeps its group if its faster followers cannot reach each other.
