# Independent tests of 0.3.0 and of its fixes

Each test was model-run by a tester who had written none of the code, on real processes of one machine with 32 busy cores. Each find repeated, and its control passed.
The scripts are in `checks/known_bugs`. Ranks: 1 loses data or leaks; 2 is a wrong answer, a false report or an outage from ordinary use; 3 is another outage; 4 is another broken promise.

| Area | Commit | Minutes | Seeds and faults | Finds of rank 1, 2, 3, 4 | Failed or inconclusive runs |
| --- | --- | --- | --- | --- | --- |
| Core, with a recorded history | 5489277e | 52 | 9101 to 9109: kills, pauses, cuts, power losses, old, full and hung disks, lost packets, late requests | 0, 1, 1, 0 | All nine failed on known bugs. Seed 9106 also had 503 for 10 s with large packets dropped, which was not isolated. |
| Clients and connectors | 5489277e | 30 | 1 to 10: kills, pauses, lost majorities and responses, low disks; 114 file variants | 4, 1, 0, 6 | One input was too small, and one variant did not reproduce. |
| Operator's tools | 5489277e to a55b932f | 50 | 2 to 9, 11, 12: kills, pauses, wipes, drains, storage outages, mixed releases; 1,300 promotions | 2, 4, 1, 2 | Two seeds had wrong flags. Seed 12 ran a checker that lacked 424. |
| Failed lines | f2ff2268, f5521e99 | 19 | 5,301 histories: full disks, 429, lost responses, kills, pauses, an upgrade under load | 0, 2, 0, 1 | Four timeouts of the new importer at earlier routers did not repeat. |
| Replication, with a recorded history | f2ff2268 to 63728d65 | 32 | 1 to 18 and 20, with every fault of the first row | 0, 3, 1, 1 | No loss or leak. Five seeds had an error of the harness, four a late 503 of the feed, and one a split's 503 after 14.9 s. The checker detected 106 of 106 planted changes. |
| Backups | f2ff2268, f5521e99 | 16 | 1 to 4, 11, 12: kills, pauses, wipes, storage faults, a finalization | 1, 4, 1, 4 | Repositories after upgrades from the three oldest releases lacked `--backup-root`. |
| Restores, after those fixes | 5cba305a | 7 | 1 to 12: kills and pauses | 2, 1, 2, 2 | One run lacked a variable. |
| Access and connectors | 36a7da20 | 20 | 1 and 7: kills, pauses, table locks, a full log disk | 3, 0, 2, 3 | Four probes had usage errors. |
| Search, generations and repairs | 20e9e089 | 19 | 1 to 5: kills, pauses, a wipe, splits, an upgrade and a downgrade; 13,277 queries | 0, 3, 0, 3 | Errors of the harness only. |
| Memory and disks | 971eb2e0 | 17 | 1, 2, 3, 5, 7: a kill, a pause, table damage, exhausted inodes | 0, 2, 1, 1 | Two scripts had mistakes. |

Every test of a fix found regressions, and the second test of restores found three more. So the fixes that answered these finds need a test of their own, which only those of backups have had.

## Replaced tests

The testers compared each changed script and test with its original, except the models of the simulation and of registers.

| Judged weaker | What followed |
| --- | --- |
| `feed_omits_awaited_version`, `runWithEachSender` | Restored. |
| `replica_metric_counts_unhealthy_as_healthy` | The original is an expected failure again. |
| `repair_by_6ac343d_has_no_fence` | It runs the upgrade step, since the mistaken version is stored nowhere. The known issues name the time before that step. |
| `planned_move_refuses_its_backup` | It follows the corrected runbook. The known issues name the refusal. |

`TestRefusedEditsHideNothingWhilePermissionsAreUnchanged` no longer injects unknown outcomes, because a written ACL now awaits its edit whatever its lists.

## Not covered

Clock steps and torn writes under load, imports and the Go client in a recorded history, read rounds and term jumps with targeted faults, Amazon S3, NFS and Kubernetes.
