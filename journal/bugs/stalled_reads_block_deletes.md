# A leader whose reads stalled refused deletes

**Found by** an independent model-run test of the core.

**Symptom** Reads of the leader's tables did not return. Deletes in an organization with a wide ACL got 503 for 37 s, and `cluster --check` passed.

**Cause** Such a delete reads its row before it is proposed. Nothing reached the log, and only writes, commits and applies were timed.

**Fix** A node checks each second for a read of its store that has not returned. That counts like a pending write: after 2.4 s its leaders yield, and its replicas are `lagging`. A deadline for this one read would have missed the other reads before a proposal.

**Test** `TestReadStallLastsUntilItsReadReturns`, `TestLeadershipLeavesNodeWhoseReadsStall`.

**Cost** Two atomic additions for each read of the store. Reads of segments by a search are not timed.
