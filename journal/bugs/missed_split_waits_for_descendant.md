# A replica that missed a split waits for a replica of the other half

**Found by** a model's reading.

**Symptom** A node returns with a disk from before a split, while the other half is down. Its own half accepts no write with it and one more replica.

**Cause** [It may be the last copy of the other half's keys](../replication-limits.md#outages-that-stay), and the parent's snapshot would delete them.

**Fix** Open: not reached.

**Test** The script, an expected failure. In its control, the other half stays up.
