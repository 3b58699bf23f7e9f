# A node that accepted no connections kept its leaderships

**Found by** an independent model-run test of replication.

**Symptom** A firewall dropped the connections to the node with the lowest ID. Revocations in its partitions got 503 for as long as the rule existed.

**Cause** Followers answer on the connection that the lower ID has dialed, so Raft saw a healthy leader. It probed only silent peers. Routers must dial it.

**Fix** Both ends of a used link probe each other every 5 s. A leader yields to a better connected voter if some voter has answered it for 2.4 s while a probe between them fails.

**Test** `TestLeaderBehindFirewallYieldsForGood`.

**Cost** One probe for each pair of connected nodes and direction in 5 s. The groups of such a node do not quiesce. Revocations resume after about 10 s.
