# A new router could not reach a leader that accepted no connection

**Found by** an independent model-run test of failover.

**Symptom** Writes and rollbacks got 503 for as long as the fault lasted. Heartbeats passed on established links, so the leader kept its groups.

**Cause** A follower opened its connection for forwarded calls only on demand. Before connections named their node, the map's polls had kept it open.

**Fix** A node calls each leader of its groups within a second, and then every 30 s.

**Test** `node.TestConnectionForForwardedCallsStaysOpen`.

**Cost** One idle connection to each such node. The connection for bulk writes is still opened on demand.
