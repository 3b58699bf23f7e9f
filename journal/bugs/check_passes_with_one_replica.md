# One replica of three counted as healthy

**Found by** an independent model-run test of operations.

**Symptom** After `recover --lost`, `cluster --check` passed and no partition was degraded.

**Cause** A recovery shrinks the placements, and health compared the voters only with those.

**Fix** A group with fewer voters than the cluster's replica count is unhealthy.

**Test** `TestGroupIsHealthyOnlyWithAllVotersCaughtUp` and `TestRecoverEndsWaitForLostVoter`.

**Cost** The check fails until replacements have joined.
