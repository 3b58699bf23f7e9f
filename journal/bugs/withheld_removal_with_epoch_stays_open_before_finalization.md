# Before the finalization, a withheld removal with an epoch closed nothing

**Found by** an independent model-run test of [the fix for cluster version 2](grouped_removal_with_epoch_stays_open.md).

**Symptom** The removal had a repaired mistake's version. It got 424, and the member read the put behind it.

**Cause** Record format 4 ignores the epoch of such a line, and its results cannot change.

**Fix** The router adds a second closure that cannot equal that mistake: a removal of the previous version for a removal, one of the same version for an addition, and lists with an invalid principal for an ACL.

**Wrong at first** Withholding the organization's later lines left the member her earlier access, and did not reach later requests.

**Test** `TestWithheldMembershipWithTheCurrentEpochClosesAtClusterVersion1`.

**Cost** One more operation for such a line.
