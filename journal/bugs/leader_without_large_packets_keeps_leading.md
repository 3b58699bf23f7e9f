# A leader that received only small packets kept leading

**Found by** an independent model-run test of failover.

**Symptom** With packets of over 1,500 bytes dropped on their way to one node, larger writes and rollbacks got 503 for the whole 40 s, and `cluster --check` passed.

**Cause** A leader's followers send it only small messages, so its links seemed to work.

**Fix** Each Raft link in use carries 9 KiB of padding every 5 s. TCP delivers nothing after a lost segment, so the fault becomes an ordinary cut link. In one run, both requests then succeeded after 7 s, and the cluster was reported unhealthy.

**Test** `changelog.TestLeaderThatReceivesOnlySmallPacketsIsReplaced`.

**Cost** 1.8 KiB/s for each link in use. If the paths between all nodes have this fault, small requests fail too.
