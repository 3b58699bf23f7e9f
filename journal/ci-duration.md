# How does CI fit in 15 minutes, without depending on the machine's speed?

`.ci/run` took 36 to 45 minutes on 32 cores, and ended at its first failure. It accepted a script that missed its trigger, and any failure of a speed check under steal time.

## Where the time went

These are single runs of dabfccc8, on 32 cores that other work shared.

| Part | CPU-seconds | Why it took longer than that needs |
| --- | --- | --- |
| `go test ./...`, with the long tests | 3,350 | A test of `engine/search` ran for up to 344 s, on two cores. |
| 452 scripts of known bugs | 3,700 | They ran last. The 67 that depend on timing ran three at a time. |
| 48 regression seeds of the chaos test | About 4,000, extrapolated from 40 s on two cores | Nothing ran beside them. |
| The race detector | 1,770 | Nothing ran beside it. |

A wrong guess was that scripts need a quiet machine. All that measure no speed ran in 309 s beside the Go tests, at a load average of up to 570. No fixed case failed.

## Changes

| Change | Gain |
| --- | --- |
| Steps run side by side, in stages. | The last stage takes 217 s, and its steps add up to 1,138 s. |
| 311 scripts with a Go test, 57 that measure speed or memory, and the regression seeds run in `.ci/full`. | About 6,000 CPU-seconds, and the time in which three scripts had the machine. `.ci/run` keeps 88 scripts. |
| The linters start after the compiler, and reuse its output. | They take 360 CPU-seconds in place of 1,400. |
| Three steps divide the race tests of `engine/search`. | The longest takes 217 s in place of 334. |
| The reference ends its search for synonyms at the longest entry. | The tests of `engine/search` take 88 CPU-seconds in place of 280. |

A script moves only while each of its `go_tests` exists, so deleting a test with the code that it tested brings the script back. Four scripts stay because their journal entries say that the Go test covers only a part.
**The `go_tests` come from the journal's entries.** They were not all run again without their fixes.

Rejected: keeping the short duplicates in `.ci/run`, where they would cost about 2,000 CPU-seconds. They found no regression that a Go test had missed in two runs during large changes of the read path and the build.

mypy reports 79 errors in the Python scripts, such as a `None` that no run reaches. None was a defect, and fixing them would have changed over 30 scripts that were meant to move unchanged. Ruff still requires annotations.

## Results

Each run had a clean clone, and shared its 32 cores with builds, tests and benchmarks, at a load average of up to about 120. Debian's packages, the Go modules and the linter were installed already.

| Commit | Go's build cache | Result | Duration |
| --- | --- | --- | --- |
| 2ac4e9d7 | Empty | Passed | 716 s |
| 50990806 | From the previous run | Passed | 705 s |
| e931dcfc, which adds the simulator | Empty | Passed | 661 s |

Three runs of one commit, a run under steal time, and a whole `.ci/full` have not been tried. Its parts ran on six shared cores: the 48 seeds passed at d60c5197, and all fixed cases of speed at 2a1480bf.
The open `slow_text_misses_visibility_bound` did not show in three attempts, as with dabfccc8 on this machine, so it fails `.ci/full` there.

## An inconclusive case fails

A case gets three attempts to reach its trigger. That exposed these dependencies on speed, which showed with six scripts on one core:

| Test | Cause | Change |
| --- | --- | --- |
| `full_peers_lose_last_intact_text` | A node's write during the allocation of the filler made all of it fail, and the error was ignored. The first guess, that the offer came late, was wrong. | The allocation leaves a margin, and then repeats. The trigger is reached in 6 of 6 runs, in place of 0. |
| `wrong_clocks_remove_valid_token` | Inferred: the removed tokens were checked first, and got 503 from a starting node. | It waits until the node serves: 6 of 6 runs, in place of 1 of 2. |
| `lost_revocations_stop_routers` | Its trigger needs steps of 20 ms. It is an open outage. | It runs in `.ci/full`. |
| Scripts with OpenSearch | Two got the same free port, and one then wrote to the other's server. | OpenSearch chooses its ports. |
| `bench.TestFaultRunFollowsItsSchedule` | The load took 22 s, and the first step was due at 20 s, so the run refused the schedule. | After that refusal alone, the schedule starts twice as late. |

`grant_passes_refused_update_of_equal_version` and `refused_request_undoes_correction` need an overload, and exit with 2 on the unfixed binary. In `.ci/run`, their Go tests check the same rules without one.
