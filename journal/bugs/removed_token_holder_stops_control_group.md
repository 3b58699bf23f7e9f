# With five voters, a member whose token holder was removed does not vote

**Found by** the model that wrote [the fix for three voters](restart_deletes_intact_replica.md), as its limit.

**Symptom** The restarted member waits until its leader replaces it. If two other voters are down, the control group stops.

**Cause** Only the holder can redeem its shutdown token.

**Fix** Open: no fix is possible. [A majority without both could have committed anything](../replication-limits.md#outages-that-stay), and a copy of the disk may have used the token.

**Test** The script, an expected failure. In its control, the member stops while all voters run, and needs no token.
