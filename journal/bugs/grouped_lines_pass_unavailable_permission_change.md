# In a grouped request, lines got 200 behind a membership change with 503

**Found by** an independent model-run test of [the grouping](../grouped-memberships.md), which had introduced it.

**Symptom** With some partitions unavailable, later ACLs were written, and earlier memberships were not.

**Cause** The documents preceded the memberships. A test had shown this, and its expectation was wrongly changed.

**Fix** The grouping is removed.

**Test** `TestUnavailablePartitionGetsOneRecordAndBlocksNoOtherOrg`, as it was.

**Cost** Each alternation costs a commit again.
