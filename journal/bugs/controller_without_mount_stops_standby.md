# A standby stopped while its controller lacked the mount

**Found by** an independent model-run test of the operator's tools. [The previous fix](standby_stops_if_one_node_lacks_mount.md) had accepted it as a cost.

**Symptom** The standby loaded nothing and refused its promotion, although two of three nodes could read the repository.

**Cause** Any replica reads chunks, but only the controller reads manifests.

**Fix** While a restore of the cluster is failing and the controller cannot open its repository, it makes a voter that can the preferred leader. Reading manifests through other nodes was rejected, as a second path for every call of a bucket.

**Test** `backup.TestFailingStandbyPrefersALeaderThatReadsItsRepository`, and the case of this name.

**Cost** The standby stands still until the leadership has moved, and a promotion in that time is refused. [Schedules and restores of one organization](controller_without_mount_fails_schedule.md) were fixed later.
