# A follower that could not connect to its leader stayed behind

**Found by** a model-run review of the fix for one-way links during a rebuild, and reproduced with a firewall rule.

**Symptom.** The leader's heartbeats arrived, but no answer did. The leadership did not move, although the third voter reached both.

**Cause.** A leader yields if it cannot probe a voter that asks another for votes. Here its probes succeeded, and the follower never timed out.

**Fix.** A follower probes its leader when their link fails, and asks the others for pre-votes while that fails too. It says so in its answer to the leader's probe, which then counts as failed.

**Test.** `changelog.TestFollowerThatCannotAnswerItsLeaderGetsAnotherOne`.

**Cost.** None.
