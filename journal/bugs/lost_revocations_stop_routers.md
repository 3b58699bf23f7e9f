# Without a control majority, over 128 lost revocations stop the routers

**Found by** the model that wrote [the fix for lost maps](routers_stop_without_control_majority.md), as its limit.

**Symptom** A token is revoked with 140 descendants while one control member hangs, and the other two crash. Routers refuse every request, although a partition has a majority.

**Cause** A partition lists only the last 128 revoked tokens, so serving could accept another.

**Fix** Open: not reached. Listing all 1,000 was [rejected for its cost](../recovery-limits.md).

**Test** The script, an expected failure. Its control has 100 descendants.
