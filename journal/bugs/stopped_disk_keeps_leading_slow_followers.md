# A leader whose disk had stopped kept its groups beside slow followers

**Found by** an independent model-run check of the replication fixes.

**Symptom** With syncs of 150 ms on both followers, revocations failed for 37 s instead of 4.6. With syncs of 1 s they never resumed.

**Cause** [The fix for equally slow disks](leader_yields_to_equally_slow_follower.md) caused the first: any follower with a mean delay of 100 ms counted as no better. In the second, Raft abandoned each transfer before the follower had synced the whole log.

**Fix** The leader measures how long each follower takes to acknowledge entries, and yields once its own write has waited four times as long. It then resigns instead of transferring. The outages took 3.5 and 10.1 s, in one run each.

**Test** `TestStoppedDiskYieldsToSlowDisks`, `TestLeaderYieldsOnlyToVoterThatWouldServeBetter`.

**Cost** None.
