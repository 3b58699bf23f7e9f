# A leader with 2 s of latency made routers refuse half of all requests

**Found by** an independent model-run test of failover.

**Symptom** With one partition, 52 to 61% of searches and revocations got 503.

**Cause** A partition's leader resigned only after a barrier of 2.4 s. The renewal of a router's lease can wait for two barriers, and must end within 3 s.

**Fix** Every group has the control group's limit for barriers, 0.8 s.

**Test** `TestPartitionLeaderResignsBeforeBarrierTakesTwoElectionTimeouts`.

**Cost** A latency spike of 0.8 to 2.4 s now costs an election.
