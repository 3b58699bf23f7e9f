# Intermittent tests of nodes and the change log

All figures are from a shared 32-core machine at a load average of 40 to 770.

| Test | Cause | Change | Failures before | Failures after |
| --- | --- | --- | --- | --- |
| `changelog.TestRecoveryElectsNoSurvivorThatItHasNotReached` | The test. It set `leaderContactTick` to keep the second survivor from querying its peers. By reading: a query that was under way already got a reply with the recovered membership, and the election was then correct. | The network drops the replies to that survivor until the test has sent it the recovery. The test still fails without `precedesRecovery`. | 1 of 120 | 0 of 400 |
| `node.TestPlannedRebootWhileVoterIsDownNeedsNoRecovery` | The product: [a stall lost the shutdown token](bugs/stall_during_planned_stop.md). | The test is unchanged. The counts are from a build that pauses its process for 1.8 s during the probe. | 3 of 3 | 0 of 3 |
