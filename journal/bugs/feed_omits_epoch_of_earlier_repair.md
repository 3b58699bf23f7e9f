# The feed had no epoch for a repair of 0.2.0

**Found by** an independent model-run test of operations.

**Symptom.** After the upgrade, a reader that compares `epoch` first kept the mistaken ACL.

**Cause.** The feed read the stored repair state, which only a later write fills. Every other reader converts the earlier format.

**Fix.** The feed converts it too. A repair that left no fence has epoch 0 everywhere, until the upgrade step [adds its fence](repair_by_6ac343d_has_no_fence.md). Deriving an epoch for it only in the feed was rejected: the next repair would repeat that epoch.

**Test.** `store.TestFeedHasTheEpochOfAnEarlierReleasesRepair`.

**Cost.** None.
