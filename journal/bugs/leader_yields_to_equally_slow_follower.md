# A leader yielded to an equally slow follower

**Found by** an independent model-run test of intermittent tests.

**Symptom** With syncs of 2 s on all nodes, every partition became `leaderless`. `TestEquallySlowDisksCauseNoElection` failed in 21 of 9,600 runs.

**Cause** A leader whose write had waited 2.4 s took any follower for better. A write that queues behind one sync waits for two.

**Fix** The follower must not be late itself. Requiring only that would keep a leader whose disk has stopped for as long as the others are slow, so after 29 s any follower will do.

**Test** `TestLeaderYieldsOnlyToVoterThatWouldServeBetter`.

**Cost** At first, [a stopped disk among slow ones kept its leaderships](stopped_disk_keeps_leading_slow_followers.md) for 37 s.
