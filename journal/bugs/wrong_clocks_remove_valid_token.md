# With two clocks ahead, a creation in a full registry removes a valid token

**Found by** the model that wrote [the fix for one such clock](controller_clock_prunes_valid_tokens.md), as its limit.

**Symptom** 1,000 tokens expire in an hour, and the clocks of the controller and the router are two hours ahead. A creation removes the token that expires first.

**Cause** A token is pruned once it has expired by both clocks.

**Fix** Open: no fix is possible. [The clock is the only input](../recovery-limits.md) that tells a valid token from an expired one.

**Test** The script, an expected failure. In its control, only the controller's clock is ahead.
