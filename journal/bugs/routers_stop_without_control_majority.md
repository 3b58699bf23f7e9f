# Without a control majority, routers refused partitions that had one

**Found by** an independent model-run test of leads.

**Symptom** Every request was 503 until the control group returned.

**Cause** A partition had a configuration revision whose map no surviving node had.

**Fix** The lease [no longer needs that map](silent_node_expires_router_lease.md).

**Test** `TestLeaseNeedsNoNewMapIfPartitionListsRevocations`.

**Cost** Routers still refuse if the lost maps revoked over 128 tokens.
