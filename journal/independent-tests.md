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
| Core, with a recorded history | 3ab4a7eb | 47 | 101 to 118, 930,000 requests: kills, pauses, cuts, power losses, full disks, torn logs, corrupt files, rotations, time namespaces, four finalizations | 0, 4, 1, 1 | No loss or leak, except beside 5489277e's known bugs in seed 107. Six seeds showed the finds, and 108 had an error of the harness. Two 503s under a rotation and one request of 13 s were not traced. The checker detected six planted bugs and 29 changed records; a seventh planted bug blocked `init`. |
| Clients and connectors | 3ab4a7eb | 42 | 1 to 3, 5 to 8, 11, 12: up to 100,000 lines under kills, pauses, splits, erasures and low disks; 122 file variants | 2, 1, 1, 1 | Some final states on a low disk differed from a reference run. Those that were inspected came from repeated conflicts. |
| Operator's tools | 3ab4a7eb | 36 | 1 to 9: kills, pauses, wipes, drains, mixed releases; 39 recoveries | 0, 4, 2, 0 | Searches differed in seeds 4 and 5, probably since the harness compared different schemes. |
| Recoveries and backups | 474d2224 to 4945ae12 | 26 | 178 runs: lost majorities, kills, pauses | 0, 5, 0, 2 | Five opened an outdated restore while a survivor ran 5489277e. Fourteen were one error of the harness. |
| Bulk requests and the feed | 7201f40a, 9e742fd0 | 15 | 1 to 5, a million lines: kills, pauses, splits, an upgrade | 5, 0, 0, 2 | Four scripts first missed their setup. |
| Nodes, with a recorded history | 318ff5f4, 4945ae12 | 22 | 901 to 903: kills, pauses, cuts, wipes, reboots, torn logs, corruption | 0, 3, 1, 1 | All three failed on [grouped memberships](grouped-memberships.md), which were then removed. |
| Search and the console | 9e742fd0, 923ff764 | 14 | 1 to 3, 5: 12,300 queries; routers upgraded before nodes | 0, 0, 0, 3 | Two errors of the harness. |
| Overload | 21ca8022, 72eb106e | 21 | Up to 48 nodes paused, slow links, TLS | 0, 1, 1, 1 | Seed 41 of an outdated checker failed 23 rules, 21 of them also without faults. |
| Later fixes of writes, imports and nodes | a49a8eed to 09fd9f92 | 20 | 101, 102, 115, 117: full disks, cuts, corruption, a finalization; 5,500 sequences of refused lines | 2, 2, 0, 0 | None. |
| Restores after a recovery, the audit log | 09fd9f92 | 11 | Kills, pauses, old disks, full tmpfs and ext4 | 2, 0, 0, 1 | Three variants probably missed their trigger. |
| A restore's route, with a recorded history | a53d36e8 | 13 | 102, 201, 203, 204: controller faults, lost majorities, rotations, a finalization; 28 restores | 0, 0, 1, 2 | No loss or leak. Seed 204 had seven late 503s of the feed. |
| The last fixes of restores | 4be6b5f9 | 8 | 39 runs: killed or paused nodes, mixed releases, recoveries | 0, 0, 1, 0 | Nine runs sent an invalid parameter. |
| Core, with a recorded history | e21d79ad | 55 | 1, 11 to 29, 40; 1.1 million events and 1,000 faults: kills, pauses, cuts, power losses, full and old disks, drains, splits, upgrades, downgrades; clock steps in the build with faults | 1, 2, 1, 2 | No lost write. Four runs failed, on two finds or on errors of the checker. It detected 106 kinds of changed record and seven planted bugs; an eighth blocked `init`, and two that no longer applied were removed. |
| Clients and connectors, with a recorded history | e21d79ad | 45 | 1 to 7, 9: kills, pauses, lost majorities, splits, low disks; 38,000 short imports; 121 file variants | 4, 0, 0, 0 | Seeds 4 to 7 had errors of the checker, and 7 was not repeated. |
| Operator's tools | e21d79ad | 41 | 1 to 8, 11, 21, 22, 31, 32: kills, pauses, reboots, drains, rotations, upgrades, a faulty S3; 18 recoveries | 1, 1, 1, 2 | Two errors of the harness. |
| The audit log, tokens and finalization | 61e086cf | 10 | 16 rounds with a paused or killed node; 400 seeds of forwarded feeds | 0, 0, 0, 1 | New nodes refuse an earlier client behind a router of e21d79ad, which was never released. Three of four differences at version 1 were not inspected. |
| Restores and reserved chunks | e5a11684 | 10 | 19 recoveries; five runs on MinIO and directories | 1, 0, 0, 1 | One error of the harness. Two byte scans could not read compressed chunks. |
| Indexing, rollbacks and OpenSearch | e5a11684 | 16 | 2, 3, 77: restarts, cuts, pauses, mixed releases; 2,500 queries | 2, 1, 1, 0 | Five errors of the harness or missed triggers. |
| Elections and congestion, with a recorded history | The three commits up to 904a4051 | 15 | 701 to 704: pauses, cuts, losses, disk faults, five replicas, mixed releases | 0, 0, 0, 2 | No loss or leak. With one slow and one paused node, searches took 2.3 to 3 s in 4 of 14 rounds. |
| Bulk requests and transfers | The four commits up to 780c8d82 | 15 | 1, 2, 5, 6, 71, 72: 8,000 trials at both cluster versions, without faults of nodes | 2, 2, 0, 1 | One control did not finish, and got a faster link. |
| Later fixes of restores, indexing and OpenSearch | 855c6ec5 | 9 | 1, 101 to 103: triple recoveries, nine planned moves, replaced disks, splits, erasures | 1, 0, 1, 0 | One gate failed on an overloaded machine, and one request of the harness was invalid. |
| Later fixes of bulk requests and congestion, with a recorded history | 855c6ec5 | 13 | 901 to 904: mixed releases and finalizations, backups, pauses, floods, power losses; 1,951 bulk histories | 2, 0, 0, 2 | All four seeds first failed, since the checker still exempted a put with an ACL from its document's failure. With today's rule, the same records have only two timing violations, on a router of 5489277e. |
| Core, with a recorded history | 90f05a63 | 45 | 101 to 108, 111 to 124, 131: the earlier faults, torn sectors, repeated power losses, 103 kinds of file damage, clock steps under QEMU, three finalizations | 1, 0, 1, 0 | Two of 23 seeds failed through the harness. Some pages of the feed took 8 to 25 s at a load average of 200, without a control. The checker detected 8 of 8 planted bugs and 106 of 106 changed records. |
| Clients and connectors | 90f05a63 | 45 | 1 to 8, 11, 21 to 24, 31 to 33, 41 to 44: kills, pauses, lost majorities, low disks; up to 1.5 million lines; 636 CSV files | 6, 0, 1, 0 | In seed 11, the feeder's outbox did not drain within 40 s, which two replays and 135 rounds did not repeat. A row's leading Ctrl-Z is dropped. |
| Operator's tools | 90f05a63 | 38 | 101, 102, 106, 107, 111, 114, 115, 122, 133, 143: kills, pauses, reboots, drains, rotations, S3 faults, mixed releases; 33 recoveries | 4, 1, 0, 1 | Seed 106 aborted in the harness. 114 and 115 failed a raw comparison of exports, and passed a normalized one. |
| Lines without an ID, OpenSearch and HAProxy | c9acec48 | 20 | 1 to 6: overload, `--resume`, unfinalized clusters; 12 floods | 2, 2, 1, 0 | Three pairs of feeder runs had failing controls. Under overload, 3 of 4,200 imports briefly showed an older put to unchanged readers. |
| Offered texts, recoveries and prunings | c9acec48 to a809fc30 | 24 | 1 to 3: drains, pauses, kills, returning volumes, damaged texts, erasures | 2, 1, 1, 2 | Two errors of the harness. One lead became `drained_node_keeps_removed_replica`. |
| Later fixes of imports, backups and the finalization, with a recorded history | 54843edc, 097b036e | 12 | 101, 113: the default faults, mixed releases; four recoveries | 7, 1, 1, 0 | No violation in either history. |
| The last fixes, with a recorded history | b2a47ce3 | 11 | 9101 to 9106: the default faults, torn writes, mixed releases, a planted bug; 336 truncated lines | 2, 0, 0, 0 | Seed 9103 repeated a document without a `group_by` value before the finalization, which only cluster version 2 fixes. The planted bug was detected. Two runs of an outdated checkout were aborted. |

Every test of a fix found a regression or a gap in it. The two fixes in 89910b2e have had no such test.

## After the last fix

The same checker ran on 89910b2e, beside the scripts of known bugs and with about 40% steal time.

| Seed | Faults | Result |
| --- | --- | --- |
| 9201 | The default ones | No loss, leak or wrong answer. With one faulty node, two searches missed an edit that was over 5 s old. |
| 9202 | The default ones | No violation |
| 9203 | Upgrades, downgrades, cuts, pauses, a finalization | Two pages of the feed [omitted an awaited version](bugs/feed_omits_awaited_version.md) while every process still ran 5489277e. No violation afterward. |
| 9204 | Torn writes | No violation |
| 9205 | A planted bug that forgets tombstones | Detected by 23 rules |

## Replaced tests

The testers compared each changed script and test with its original, except the models of the simulation and of registers.

| Judged weaker | What followed |
| --- | --- |
| `feed_omits_awaited_version`, `runWithEachSender` | Restored. |
| `replica_metric_counts_unhealthy_as_healthy` | Restored, and fixed later. |
| `repair_by_6ac343d_has_no_fence` | It runs the upgrade step, since the mistaken version is stored nowhere. The known issues name the time before that step. |
| `planned_move_refuses_its_backup` | It follows the corrected runbook. The known issues name the refusal. |
| `TestRefusedEditsHideNothingWhilePermissionsAreUnchanged` | Restored. It had hidden [a bug](bugs/failover_hides_document_of_refused_put.md). |
| `backup_after_recover_uses_lost_base`, `erase_succeeds_in_unmounted_directory`, a lag assertion of shared indexes | Restored. |
| `TestUnavailablePartitionGetsOneRecordAndBlocksNoOtherOrg`, two cases of deferred edits | Restored with the strict order. |
| `full_log_disk_loses_urgent_audit_entry` | It no longer fills the disk by appending to the router's own log, which takes the reserve. The original still fails. |
| The setup of `TestErasureHasSpaceAfterPermissionChangesHaveFilledRestartedDisks` | It requires leaders and three replicas again, and accepts only the state `indexing` in addition. |
| `late_chunk_keeps_erased_data` passed on 5489277e | It reads the storage again, instead of trusting `verify`. |
| The control of `full_log_disk_loses_audit_entry_of_read` | Its assertion is in the control of `full_log_disk_loses_audit_entry_of_refusal`. |
| `TestWorkerIndexesLongTextsWhileTheRoundWaitsForALargeOne`, `TestHugeTokenIsReservedBeforeItsAnalysis` | They cover the longest text that may overtake, each large reservation, and the size of the last one again. Each fails on a planted bug. |
| `client_bulk_times_out_before_router` | Kept. A call that expires after the router's answer counts as a missed trigger, and its one repetition must pass. The earlier client still fails. |
| `simulation`'s request model accepts a needless closure by a withheld put with an ACL | Restored behind an edit with 409. Behind a failed `set_acl`, a refusal of the put is invisible to the model, so `TestWithheldPutClosesNoACLThatItOnlyWidens` asserts both cases. It fails on a planted closure. |
| The router's tests no longer covered a failed read of an ACL at cluster version 1 | `TestLineWhoseStoredACLIsUnreadableIsWithheldAndClosesIt` does. It fails if that error is ignored. |
| `TestRetriedPutPassesNoWithheldRevocation` no longer splits its lines into windows | Kept, since its original put now gets 424. If a new document's refused put is in an earlier window than the invalid line, its ACL is omitted, and the withheld `set_acl` closes nothing, as across requests. |
| `long_query_memory` takes the median of five samples | Kept. One sample exceeded the limit in one of 12 runs on an idle machine, depending on the garbage collector. The median is about 70 MB, and 113 MB on 5489277e. |
| `token_checks_take_hedge_tokens_on_slow_links` starts with 8 further searches | Kept. Its first request had a margin of 70 ms, before the pause that it tests. The code before its fix still fails. |
| `huge_token_passages_exceed_node_memory` is inconclusive if no search is answered | Kept. A killed node still fails it. |
| The cases with `measures_speed` | [Kept](steal-time.md). |

## Known issues that a script did not reproduce

Each had one attempt, with the whole cluster on one core.

| Issue | Attempt | Result |
| --- | --- | --- |
| A stale answer omits a continuously edited ticket for 10 s | 60 tickets of 30 KB beside four importers, for 40 s | 2.9 s at most |
| A bulk request fails beside searches | 2,000 flooding clients and a build | All 2,000 lines got 200. |
| A generation never becomes ready under saturation | A flood of searches, and one of edits and searches | Ready within 14 s |
| Partitions stay leaderless on starved cores | A killed node beside 100 busy loops; nodes at nice 19 beside 8 | Every group elected a leader; the nodes were only `unreachable`. |

## Not covered

Steps of the wall clock under more than a light load, delayed links in a recorded history, read rounds and term jumps with targeted faults, Amazon S3, NFS and Kubernetes.

These leads were not pursued:

- A restore of the cluster from a backup that omits an organization gives no warning.
- A controller whose clock is ahead may prune every earlier chain.
- A file of hits loses a denial at a path such as `.acl.deny`. Whether OpenSearch accepts that path is unknown.
- A second `recover` lists the replaced restore as `active`, and its advice omits `--org`.
- A standby may delay a rollback if the same route names an unbuilt generation.
