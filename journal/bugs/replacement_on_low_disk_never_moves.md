# A replacement replica on a low disk never moved

**Found by** an independent model-run test of faults.

**Symptom.** A node rejoined with an empty data directory on a nearly full filesystem. Its partition stayed on two voters, although a fourth node had space.

**Cause.** The node refused its snapshot, so the group never settled, and only a settled group left a full disk.

**Fix.** A placed node that is not a voter yet is moved from a full disk without that condition.

**Test.** `TestUnsettledGroupLeavesFullDiskOnlyIfThatNodeIsNoVoterYet`.

**Cost.** None.
