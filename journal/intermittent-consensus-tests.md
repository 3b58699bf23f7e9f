# Intermittent tests of nodes and the change log

All figures are from a shared 32-core machine at a load average of 40 to 770.

| Test | Cause | Change | Failures before | Failures after |
| --- | --- | --- | --- | --- |
| `changelog.TestRecoveryElectsNoSurvivorThatItHasNotReached` | The test. It set `leaderContactTick` to keep the second survivor from querying its peers. By reading: a query that was under way already got a reply with the recovered membership, and the election was then correct. | The network drops the replies to that survivor until the test has sent it the recovery. The test still fails without `precedesRecovery`. | 1 of 120 | 0 of 400 |
| `node.TestPlannedRebootWhileVoterIsDownNeedsNoRecovery` | The product: [a stall lost the shutdown token](bugs/stall_during_planned_stop.md). | The test is unchanged. The counts are from a build that pauses its process for 1.8 s during the probe. | 3 of 3 | 0 of 3 |
| `changelog.TestFullReplicaIsRecreatedOnlyIfNoMajorityNeedsIt` | The product: [the group quiesced with a pending request](bugs/quiescence_drops_recreation_request.md). | The counts are from 24 copies on 8 cores. Before the fix, a run that had not ended after 10 s counts as a failure. | 9 of 374 | 0 of 2,400 |

Whole packages, with three to eleven copies on 4 cores, showed no failure before or after the first two changes. Many copies of one test find more.

| Package | Runs before | With the race detector | Runs after | With the race detector |
| --- | --- | --- | --- | --- |
| `node` | 6 | 2 | 21 | 5 |
| `changelog` | 15 | 6 | 24 | 8 |

## A redacted replica diverged during its restore

`TestRedactedReplicaKeepsItsVoteAndContinuesOnlyFromASnapshot` failed once in CI, and then in 4 of 720 runs with the race detector. The product was wrong. A restore ends the redaction before the group has replaced its digests,
and in between the replica compared those of its redacted state. It then refused reads until it equaled a majority again. It now exchanges no digest until they are replaced.
The test sends a digest at that instant. It failed in 5 of 5 runs without the fix, and passed 1,600 with it.

## Not reproduced

`node.TestRecoverEndsWaitForLostVoter` once failed after 73 s, with the race detector on starved cores. Its output was lost, and its cause is unknown.
With the race detector and six test processes on two shared cores, it passed 99 of 99 counted runs. By reading, the known refusal of `recover` is not the cause:
that needs a partition without a surviving replica, and this test keeps two of each.
