# Intermittent tests

All figures are from a shared 32-core machine at a load average of 30 to 160. [Chaos runs](chaos.md#changes-to-the-test-itself) has the planted
defect that hung.

| Test | Seen | Cause | Change |
| --- | --- | --- | --- |
| `changelog.TestSplitSendsItsInitialStateToEmptyMember` | A timeout in 1 of 3 runs of the core packages with the race detector | Ticks are 5 ms, so a late goroutine started an election. The replica whose apply the test blocks won, and acknowledged nothing. Forcing that transfer reproduced the hang. | The test returns the leadership. With the forced transfer, 10 of 10 runs pass. |
| `changelog.TestLeadershipStaysWithVoterThatReachesAll` | An extra transfer in 1 of 5 runs of its package | Inferred: a late probe or an election made two voters look equally fit. | Every test of a quiescent cluster runs in `testing/synctest`: 25 of 25 runs with the race detector. |
| `client.TestEveryAttemptOfASwitchNamesTheEpochBeforeIt` | A data race | Readiness probes call the test's handler concurrently. | A mutex. |

## Fake clocks

The tests of `control` and `dispatch` use real gRPC and TLS over `transporttest.Network`, which is in memory, so `testing/synctest` can advance
the clock. They fell from 10.1 and 9.1 s to 2.4 and 2.8 s. Two needed a change: a sleep of exactly a limit no longer exceeds it, and a loop that
never sleeps stops the clock. A goroutine that waits for a mutex stops it too, so `TestSweepKeepsTextThatCatalogLists` looks for that
goroutine's stack in place of its sleep.

The other tests of `changelog`, `TestRandomFaults` among them, still use the real clock, so their seeds do not fix their timing.

`goleak` found no leaked goroutine when it was added to the core packages.

## From repeated runs on 8 cores

| Test | Cause | Change |
| --- | --- | --- |
| `TestRestartDoesNotRecreateRemovedFork` | By reading: it stopped the node before the tombstone was durable, so the old replica was opened again. | It waits for the log. |
| `TestFaultRunFollowsItsSchedule` | Every package ran four clusters at once, and the load average reached 200. A `stale` answer then lacked an edit from 6 s earlier. | All packages together run one cluster for each core. The test is unchanged. |
| The same test, afterwards | A fault of the gate. A round left the backlog just before it published its index, so the audit could read the earlier index and report a superseded text. No answer was wrong. | The audit pins the index under the round's mutex (`TestPinnedIndexHasEveryChangeThatLeftTheBacklog`). |
| `TestCrashDuringFlushKeepsPrefixOfLargeAndSmallBatches` | By reading: Pebble's own flush had not started before the final one, so no crash fell between two. | It waits for that flush. |
| `TestMainJobUnderTrafficKeepsAndExercisesEveryPromise` | The rebuild's clock started 1.5 ms after that of its first step. | Both start from one reading. |
| The planted defect `score-indexed-view`, on 32 cores | The checker reported 5 older versions but no leak. Each edit's round renews the view that the defect uses, so a leak was left to chance. | The trigger sends 600 permission changes and no edit, and still requires `no_leak`. |
| `TestConsoleNeverMisleads` | By reading: the click had no effect, at the moment when the growing warning moves the button. | It clicks the element instead of its coordinates. |
| `TestPurgeRemovesAppliedEntriesFromAllFiles` | A follower was receiving a snapshot, and refused the purge as designed. | It retries, as the store does, and checks the files after the first success. |
| `TestSlowLinkCarriesEachLargeEntryOnce` | Its setup gave each append of 1 MiB 0.8 s, and then appended another value. With `-race` on a shared core, most took longer. It failed 4 of 4 times with resignations disabled: the new terms came from leaders whose disks counted as stalled. | Each append waits for its outcome. The assertions and the total timeout are the same. |

After these changes the whole suite ran four times on 32 cores, and passed each time. Ten consecutive passes have not been shown.

## Regression seeds on a saturated machine

Sixteen seeds at a time, beside the whole suite and other fault runs, took the load average of 32 cores to 750. Sixteen runs timed out, several with leaderless groups.
Four at a time, at a load average of up to 180, all seeds had passed three times. CI gives each run four cores. Whether 6ac343d keeps its leaders under such starvation was not measured.

## From repeated runs on 6 shared cores

| Test | Cause | Change |
| --- | --- | --- |
| `TestTokensWorkWithoutTheControlGroup` | The product: [only two nodes had a new token](bugs/new_token_lost_with_control_majority.md). | The test forces that window. |
| `TestErasureHasSpaceAfterPermissionChangesHaveFilledRestartedDisks` | After the restart, the replay indexed a put before the empty scan was recorded as written. Its segment did not fit, so the replica stayed `indexing`, as it may on a full disk. Delaying that record by 0.7 s reproduced it. | The setup accepts that state. With the delay, 5 of 5 runs pass. |
| The tests on the archives' ports | Two runs with different `TMPDIR` values took different lock files, and bound the same port. | The lock is a UDP port. |
| `client_bulk_times_out_before_router` | Its 300,001 records take 146 s on idle cores. At a load average of 80 or more, 69 to 79% were written in its 250 s, also by e21d79ad. | The limit stays. A call that it ends after the router's answer is a missed trigger, which the runner repeats once on a quiet machine, where it must pass. The client from before the fix gets no answer, and still fails. |

## On a VM with 35 to 60% of steal time

The scripts of known bugs ran ten at a time on five such cores, and each was stopped with all its processes for 1 to 3 s, every 6 s on average.

| Test | Cause | Change |
| --- | --- | --- |
| `client_bulk_times_out_before_router` | It needs 142 of its 250 s on idle cores, so it cannot pass on cores of half the speed. | `TestDefaultClientFinishesBulkRequestThatReachesTheRoutersDeadline` sends 26 MiB with the default client, on a fake clock, to a stub that answers at the router's deadline. It fails without the fix. The script runs only by name. |
| Scripts that run `recover` | They slept 2 to 5 s for the survivor's start, and `recover` exits with 4 if no node answers. | `recover_without` waits until each running survivor has logged that it serves. |
| Scripts with OpenSearch | It took over 90 s to start. | It gets 300 s. |
| `missed_empty_backup_forces_erasure`, `recover_after_activation_leaves_restore_closed`, `repeated_restore_refuses_piped_chain` | By reading: they waited 3 to 5 s for a state that their bugs prevent forever. | They wait up to 30 s. |
| `organization_restores_starve_backups`, `long_query_memory_grows_with_partitions`, `huge_token_passages_exceed_node_memory` | They measure time or memory, or need an answer within the router's timeout. | The limits stay. They run at the end, on a quiet machine. |
| `recover_opens_memberships_that_missed_restore` | The product: [a write preceded the first record of a recovered partition](bugs/write_precedes_first_record_of_recovered_partition.md). | The script is unchanged. |
| `token_checks_take_hedge_tokens_on_slow_links` | Its first requests, 7 s before the pause, took 1.33 of their 1.4 s: the links had just become slow, so the timeout did not include their round trips yet. | Each router first measures them. The slowest request takes 1.2 s of 2. The binary from before the fix still fails, in 2 of 2 runs. |
| `refused_request_undoes_correction`, `grant_passes_refused_update_of_equal_version` | They missed their overload in over half of the runs, with 90f05a63 too: the imports repeated one version, which is cheap. | The versions rise. Four runs of four reached it. |
| `full_disk_at_directory_sync_panics` | `strace` ignored SIGTERM for 13 minutes, while a traced child of `vfork` was stopped. | The script kills it. 5489277e still fails. |
| `long_query_memory` | One sample is 66 to 115 MB, depending on the garbage collector, against a limit of 100. | It takes the median of five: 86 to 98 MB in ten runs. 5489277e fails with 120 MB. |

The runner also starts half of its concurrent cases only while cores are idle. It still never repeats a fixed case that has failed.
