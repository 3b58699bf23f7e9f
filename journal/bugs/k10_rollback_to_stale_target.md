# A rollback landed on a generation that was 20 s behind

**Found by** an independent model-run test of generations.

**Symptom.** With a costlier scheme in the rollback target, a stream of small bulk requests left it over 20 s behind.

**Cause.** Admission checked only the generation that answers the organization, and small records waited for none.

**Fix.** Admission takes the largest lag among the ready generations, and the delay of the node's queue of rounds. Above 0.5 s of lag, small records
are paced too: lag is the age of a backlog, not its size. A refusal names the lagging organizations, so that the router fails only their bulk lines.
It used to fail every remaining line for the partition.

**Test.** `e2e.TestLagOfAStandbyGenerationRefusesOnlyTheLinesOfItsOrganization`, `generation.TestQueueDelayIsTheWaitOfTheNextJob`. In the
reproduction, the oldest missing write was then 2.4 s old.

**Cost.** The slowest ready generation limits the write rate. The lag of the leader or [of a majority](followers_lag_without_limit.md) counts; routers [avoid](stale_after_zone_returns.md) a follower
that is behind.

**Failed attempts.** The names first did not reach the router, because multiplexed calls had their own copy of the error encoding.
