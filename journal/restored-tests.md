# Restored tests

A model-run review of the tests' history listed tests that had been weakened, or that CI did not run.

| Gap | Now |
| --- | --- |
| All of CI ran on tmpfs, after five tests had failed on a stalling disk. | The likely cause was [slow_syncs_prevent_elections](bugs/slow_syncs_prevent_elections.md). `internal/node` and `changelog` run a second time, on the disk. |
| `bench rebuild` only dropped its rate if a replica was unhealthy 60 s after the cutover. | That is the guard `replica_wait`, and every benchmark test fails if it breaks. |
| The chaos job retried `epoch_conflict` forever, and accepted `generation_in_use` for a forced drop. | It retries once for each switch of a job, and accepts that error only for the pause. |
| CI never ran a seed with shared indexes. | `-regressions` has 3012, which once failed, and 3013. |
| Only two tests of `engine/search` ran under the race detector. | All run, except the four slowest comparisons with the reference. |
| The planner's limit for moved data had risen from 15% to 25%. | It is 20%. The seeded model moves 18.5%: spreading large organizations added to the earlier 7%. |
| The `fanout` probes had stopped matching by ID. | Each step searches for the term and for the ID. |
| The one simulation seed missed two of [eleven injected bugs](mixed-histories.md). | Chains have three increments, and CI runs seeds 1 to 4. |

The two missed bugs were injected again. With the lines that meet a split reversed, seeds 1, 3, 4 and 6 of the first six failed. With a restore that keeps a discarded
attribute update, seeds 2, 3 and 4 of the first four failed. Without a bug, those four passed.

## An intermittent drill

`TestDrillS3ThrottlingInterruptionsAndDamage` failed once in CI, with an increment of 0 lines instead of 60. The logs show that the restarted, preferred controller took over after
the manifest's commit, while throttling delayed the marker of the latest backup. The command repeated its task, as the API asks after a change of the controller, and reported a further, empty backup.
The drill assumed no such change, so it now waits for the preferred controller first. Its assertions are the same.
