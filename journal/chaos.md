# Chaos runs

## Problem

The end-to-end tests inject one fault at a time, at a moment that their author chose. Bugs in a system like this one need two
faults at once, or one fault inside a window of a few milliseconds, such as between the gate and the route's delivery.

## Design

- **Faults are tied to phases, not to the clock.** Without faults, a cutover took 68 ms in one run (seed 1), so a fault at a random
  time would almost never hit one. Each step starts at an offset from its phase. For the build and the switches, half of the offsets
  are log-uniform from 1 ms, and a third are negative, which holds the call back until the fault is in effect. Half of the seeds also
  delay every link by 1 or 4 ms, which stretches those windows.
- **Steps overlap, unless the design excludes the pair.** A rebooted replica waits for every other voter, so a reboot during the
  replacement of an empty disk needs an operator by design. Each kind names its risk, and a step that risks a disk holds a lock until
  the cluster is healthy. Everything else runs concurrently, so disks are full while nodes restart, and leaders fail during replacements.
- **Damage to the store that the node has not noticed is removed at the end of its step,** by emptying that disk. Otherwise the node
  could lose its identity at any later time, together with another one. The cost: no run holds latent damage for more than a few seconds.
- **Recovery is checked with the gate.** After the faults, `verify` compares both generations with the store on every replica, and the
  replicas' permission digests with each other. Clients alone would see a diverged replica only if a query happened to reach it.
- **Real processes, not a simulation.** A seed does not fix thread timing, so a failure may not repeat. In return, the runs include
  Pebble, gRPC, net/http and the kernel, and that is where most of the bugs below were. `changelog.TestRandomFaults` covers the log in one process.

## Bugs found

`internal/testing/chaos/regression_test.go` lists these seeds, with the length of the table of kinds that reproduces their schedules:
`go test ./internal/testing/chaos -run Regression -regressions`. The focused tests always run.

| Seeds | Symptom | Cause | Fix | Focused test |
| --- | --- | --- | --- | --- |
| 4017, 4041 | Lost writes, older versions, a deleted document and a leak | **A wrong answer, and a loss of data.** Pebble takes damage to the last record of its manifest for a torn write, and opened at the flush before a split. The child's log was replayed on an empty partition, because applied index 0 passed for a bootstrapped group. In 4017 the difference outlasted that disk, evidently through a snapshot, and the gate refused the cutover for the remaining 4 minutes. | Each sync leaves a marker file that the database must have reached. Independently, a fork without its initial state is corrupt. | `TestDamagedFileIsHarmlessOrReportedAsCorruption`, `TestForkWithoutItsInitialStateIsCorrupt` |
| 10005 | 14 violations of `fresh_complete` | **A wrong answer.** Bits flipped in mapped segments, and fresh answers lacked a document for 3 s, until the scrubber came. With only `flip_segment_bits`, 1 of seeds 81 to 86 failed before the fix, and none after it. | A segment is verified again after a search if its file was written or read from the disk. | `TestDamagedPageNeverChangesAnAnswer` |
| 10082 | A retried repair gets 409 | The first attempt had applied a later delete in its place, and a retry was recognized only by its own version. | It is `superseded`. | `TestRetriedRepairThatAppliedARemovalIsSuperseded` |
| 10157 | An undamaged log is corrupt after a planned reboot, and a partition stays down | **A loss of one node's data.** Depositing a shutdown token stops replicas while the host runs. A compaction, which a full disk had delayed until then, took them for removed and released their segments. | Nothing is released while a stopped replica remains. | `TestCompactionAfterShutdownTokenKeepsTheStoppedReplica` |
| 283 | 89 violations of `no_earlier_route` | **A wrong answer from the Go client.** A rollback was canceled with another request's 409 as the context's cause. net/http wraps the cause, `errors.As` found the 409, and `IsOutcomeUnknown` said "not applied" of a rollback that took effect. Any caller that writes from an errgroup could hit this. | A transport error no longer wraps an `Error`. | `TestWriteCanceledByAnotherRefusalHasUnknownOutcome` |
| 7006 | 2 violations of `no_refused_write` | **A wrong answer.** A put was applied, and all nodes were killed before its reply. The organization was then erased, so the router's own retry got `org_erased`, and the client was told that a write which a query had shown was not applied. A repair's 409 had the same flaw. | The router counts the attempts that no node refused, across splits too, and answers 503 if there was another. | `TestRetryAfterUnknownOutcomeIsNeverRefused` |
| 3048, 3195 | A new partition never gets a leader | A split named the parent's four voters as founders while the parent was removing one. That one never applied the split, or was a retired identity, so the child lost its majority, or its disk proof waited for ever, after a single further fault. | A split is refused until the parent's voters are its placement. | `TestVoterThatIsBeingReplacedFoundsNoFork` |
| 3037 | A partition loses its majority after one node dies | A node returned with a disk from before it became a voter. The status compared nodes, not members, so the new learner passed for the forgotten voter and the cluster was reported healthy. `cluster --check` would have told an operator to go on. | The status lists one node for each voting member, and a learner never lists its own node. | `TestStatusDistinguishesForgottenVoterFromItsReplacement` |
| 1, 20 | A node exits at every start | Pebble reports a truncated table with a plain error, so the node did not rejoin. | It counts as corruption. | `TestDamagedFileIsHarmlessOrReportedAsCorruption` |
| 24, 322 | A node panics at every start | Pebble 2.1.7 passes nil metadata to its own corruption report when a blob file's footer is damaged. | Texts moved to the store's own files, so there are no blob files. | The same |
| 12 | A node exits on a full disk | `ENOSPC` from a state machine's `Sync` was fatal, though it only has to postpone the log's compaction. | Compaction is retried. After any other fatal `ENOSPC`, the node reopens its data instead of exiting. | `TestFullDiskOnlyPostponesCompaction` |
| 49, 133, 153, 248, 321, 347 | A node panics on a full disk | Pebble treats a failed write of its manifest as fatal. | That write waits for space. | `TestNodeThatStartsOnFullDiskWaitsForSpace` |
| 1271, with the race detector | A node that starts on a full disk panics | Pebble's `Open` failed at its `OPTIONS` file and then panicked in its cleanup, with a table still in use. The focused test also showed a panic when the manifest cannot be created. | Only the write of a table may fail for a full disk. Pebble's other files wait for space. | `TestOpenWaitsForSpaceForEachMetadataFile` |
| 184, 191, 263 | `bind: address already in use` | `localcluster` assumed that ephemeral ports start above 32000, and took no account of the machine's setting. | It reads the kernel's range. | `TestReservableRangeEndsBelowEphemeralRange` |

Reading the code after seeds 4017 and 4041 showed the converse, a damaged log that is behind the store. No run has hit it. A log that
has lost the creation of a fork would create it again on a later state, and one that has lost a parent's removal would replay the parent
over its child. Both are now corruption: `TestGroupIsNotCreatedOnLaterState` and `TestRemovedParentIsNotReplayedOverItsChild`.

## Changes to the test itself

Two runs of the whole suite on 32 saturated cores each missed one planted defect. Under `acknowledge-before-sync`, `no_older_version` fired
but `no_lost_write` did not, probably because later edits overwrote the losses. Under `mix-generations`, only 16 queries were compared with the
reference, where 58 are usual; why none of them differed is not known. Each defect must break its rules in a single run, so the fixes give it more occasions:

| Attempt | Result |
| --- | --- |
| Up to three runs for each defect | Reverted: it reruns a fault test until it passes. |
| Five times the traffic for `mix-generations` | Kept: 146 to 171 violations in each of 8 runs. |
| Five power cuts in place of two | Rejected: 4 of 8 runs had not ended after 110 s. The cause was not traced. |
| The traffic ends before the second cut | Kept: 6 to 159 lost writes in each of 12 runs. A later run of the whole suite still found none. |
| The defect itself never syncs a batch. It used to sync once a second, so a cut right after a sync could lose nothing. That run's record was not kept, so this cause is inferred. | Reverted. Alone it lost 2 to 295 writes in each of 28 runs, of which three took 60 s longer. One of three runs of the whole suite then hung until the limit of 240 s. |
| Never sync, one cut, and in the phase `serve` | Kept: 10 to 169 lost writes in each of 80 runs on a busy machine, the longest in 4.4 s. |

The hang had nothing to do with never syncing, which only made it likelier. With a limit of 40 s, 6 of the first 10 runs hung with that
defect, and 3 of the first 48 with the one that syncs once a second. The defect was planted as the job created its generation, so the cut
also lost entries of the control group. In the two runs whose logs were read, the next controller started at map version 3 or 4, and the
cluster never became healthy again; by inference, the other processes kept the later map that they had stored. That is a fair result of
losing acknowledged entries, but the audit needs a cluster. In `serve` the control group writes nothing. A miss did not recur in those 48
runs, but their losses fell as low as 6: they are only the writes since the last periodic sync, which no longer exists.

| Seeds | Problem | Change |
| --- | --- | --- |
| 107, 156 and 11 more | The job ended when a build was refused with `insufficient_disk` during `full_disk`. That refusal is the documented behaviour. | The creation is retried, and must still succeed within the run's time limit. At first every run did so; now only a schedule with `full_disk` does. |
| 10024, 10032 | The cluster was not healthy after `clone_and_resume`. The fenced original had rightly rejoined as a new node, and the step then destroyed the clone, which was still a member. | The step retires the clone. It also no longer allows either copy to exit. |
| 1 | It had left the default seeds after it failed. | Restored. |
| `apply-older-versions` | It had stopped requiring `no_older_version`, because 400 writes hold only about 4 late puts. | Both rules, with 1,200 writes: 56 to 81 violations of `no_older_version` in 4 runs. |

The store's damage test had seen the rewound manifest all along, and accepted it: "the change log replays the rest, or reports that it
cannot". That was true until splits made one entry change two partitions. It now requires every synced entry, and failed before the fix.
Comparing the manifest's length would miss a flipped bit, and Pebble's sequence number can be recorded ahead of the flushed data, so
the marker holds a count that is flushed with the data. It costs one empty file and one directory sync for each sync of the store.

A wrong first guess about seed 283: the run had already been aborted, so the violations looked like an artifact of the abort. The history
showed the rollback as `refused`, with another request's error text.

## Failures in which two features meet

Over 1,000 seeds had missed three leaks that a review then found by reading: a node that returns to its former host with an old disk
*and* an old mark, a scoring round that is hedged from a reloaded catalog to another, and a restore that undoes a repair. No schedule
could have reached them. The mark was only ever kept or removed, no run sent a repair or a reset, and no organization stayed unwritten.

**Repairs have their own model.** The checker's registers rest on versions that never fall. Encoding a stuck version as a flag on an
ordinary one would have reused them, but a reset and a repair that applies another write do not fit. So two organizations outside the
corpus have one writer each, which records the expected documents after every call. The costs: no two writes of such an organization
overlap, and a register is abandoned after an attempt with an unknown outcome, since a late stuck write may rightly win again.

| Fix removed | How | Found by | Result |
| --- | --- | --- | --- |
| Fencing of old copies | The server before it | `migrate_majority`, seed 1 | At its first step: 11 lost writes, 350 leaks, and a gate that never passed |
| | The same | `clone_and_resume`, seeds 1 and 2 | Seed 2, with 7 such steps: 86 lost writes, 390 leaks. Seed 1, with 3, passed. |
| | `skip-fencing` | `TestCheckerDetectsPlantedDefect` | Over 250 lost writes in each of 3 runs |
| The scoring round's view | The server before it, with only the resets of the repair traffic | `short_pauses_after_reload`, seeds 51 to 54 | 31 to 153 leaks in each |
| | The commit reverted on the later store | The same, seeds 51 and 52 | **Nothing.** A reset now keeps its timestamp in the store, which probably closes this route by itself. |
| | `score-indexed-view` | `TestCheckerDetectsPlantedDefect` | 27 to 33 leaks in each of 6 runs |
| Repair counts in replayed lines | `precedesRepair` returns false | The repair traffic of seed 1 | 498 leaks and 1,405 deleted documents, the first after 3 s |

The repair traffic also found two faults in the first version of that fix (55276c7), each within 20 s: the feed had a put with `acl_repair`
and no `acl`, which bulk refused, and a replay undid a reset that had been sent without a `position`. f82390d fixed both.

`failed_sync` tolerates one panic: Pebble's own, for a manifest that cannot be synced, if it names the injected error. The fault loses the
data at once or not at all. It does not model pages that stay readable until an eviction; the log's own test does.

## Campaigns

Each on separate 4-core virtual machines, three runs at a time on each.

| Seeds | Kinds | Completed runs | Faults | Failed runs | Violations | Median run |
| --- | --- | --- | --- | --- | --- | --- |
| 101 to 352 | 27 | 252 | 2,932 | 23 | 89, all in seed 283 | 39 s |
| From 1001 | 30, with splits | 249 | 3,117 | 1 | 0 | 48 s |
| 3001 to 3216 | 33, with moves and drains | 216 | 2,706 | 3 | 0 | 62 s |

The second campaign was cut off after 170 s, and its unfinished runs are not counted, so it could have hidden a slow recovery. Two of its
runs, among them the failed one, used the race detector, with which a run takes about three minutes.

The following ran on 8-core virtual machines, five runs at a time on each, except where the shared 32-core machine is named. No run
was cut off. "Moves" stands for `split`, `split_and_kill`, `old_disk`, `old_disk_majority`, `reboot_all`, `add_node`, `drain_node` and `dead_node`.

| Commit | Seeds | Kinds | Faults | Failed runs | Violations | Median run |
| --- | --- | --- | --- | --- | --- | --- |
| 696fd4d | 5201 to 5212, shared machine | Moves | 171 | 0 | 0 | |
| bbc6480 | 4001 to 4090 | All 33 | 1,213 | 4017 and 4041 | 3,103 | About 60 s |
| bbc6480 | 4091 to 4180 | Moves | 1,309 | 0 | 0 | 108 s |
| 3d2641d, before its last rebase | 4201 to 4250 | All 33 | 719 | 0 | 0 | 52 s |
| The same | 4251 to 4290 | 10: splits, corruption, full and slow disks | 583 | 0 | 0 | 73 s |
| 8e45b43 | 5301 to 5324, shared machine | 7: splits, corruption, drains, old disks | 354 | 0 | 0 | |

### Acceptance, on f921118

| Seeds | Kinds | Faults | Failed runs | Violations | Median run |
| --- | --- | --- | --- | --- | --- |
| 1 to 210 | All 33 | 3,013 | 0 | 0 | 69 s |
| 6001 to 6120 | Moves, `kill`, `partition` and `corrupt_store` | 1,707 | 6111 | 0 | 90 s |
| The 34 regression seeds, shared machine | As listed | | 0 | 0 | |

The first two rows made 67.8 million checks. Every rule was exercised, `rollback_time` least, with 501. In the second row, 116 passing
runs had both a split and a step that adds, drains or replaces a node.

**Seed 6111 failed, and nothing was changed for it.** It reached the limit of 4 minutes in the final audit, after the job and the
recovery had completed. Its history has no violation. Its steps kept ending, but each of its three `dead_node` steps took 34 to 54 s.
The machine was saturated: the median query took 787 ms, the hypervisor stole a sixth of the busy CPU time, and the four runs beside it
took 159 to 241 s. One diagnostic run of the same seed and commit on the shared machine took 74 s. So the probable cause is five runs on
8 cores, where the documentation asks for two cores a run. The limit stays, and the seed is among the regressions.

### After the new transport, read barrier, search protocol and segment format

With at most one run for every two cores, except for seeds 8077 to 8088, which had two runs on three cores. Seeds 8001 to 8040 shared their
machines with the promise check. No run failed, and none had a violation.

| Commit | Seeds | Machine | Kinds | Faults | Checks | Median run |
| --- | --- | --- | --- | --- | --- | --- |
| 908de09 | 8001 to 8040 | 8-core virtual machines | All | 576 | 5,633,814 | 40 s |
| 035a5e5 | 8041 to 8076 | The same | All | 547 | 4,919,470 | 41 s |
| 035a5e5 and 0e5efc4 | The 36 regression seeds | The same | As listed | | | |
| 77810d9, which pads the log | 8077 to 8088 | Shared | 9: kills, reboots, old and full disks, `corrupt_log` | 192 | 1,892,446 | 62 s |
| 071c85e | 8101 to 8140 | Shared, the last 24 on tmpfs | All | 603 | 5,803,194 | 44 s |

### Acceptance, on 396ed31

On 26 cores of the 32-core machine, 13 runs at a time, which saturated them.

| Seeds | Kinds | Faults | Checks | Failed runs | Violations | Median run |
| --- | --- | --- | --- | --- | --- | --- |
| 9001 to 9100 | All 33, and erasures | 1,575 | 15,428,795 | 0 | 0 | 56 s |
| The 36 regression seeds | As listed | | | 0 | 0 | |

Of the 100 runs, 83 had a split, 75 a step that adds, drains or replaces a node, and 62 both. The longest took 102 s. Every rule was exercised,
`rollback_time` least, with 159 checks.

### With repairs and ten more kinds

On the shared machine, at a load average of 30 to 160, while the server changed: 195 runs from seed 10001, on 24 commits from ff07a47 to 58857b8.
5 failed, and the tables above explain each: three defects of the server, and one of the test, twice. The 40 regression seeds before 10157 passed on c3df941.

## Three campaigns on separate machines

Each ran 102 new seeds on three machines of 8 cores, and no seed failed.

| Commit | Seeds | Checks |
| --- | --- | --- |
| b985c23 | 31190 to 31291 | Not summed |
| 348fbe5, after the fix of seed 10157 | 41292 to 41393 | Not summed |
| 3b7cb05, after the fix of the gate's race | 51292 to 51393 | 18.4 million |

The first campaign passed although both of those faults were present, so 100 seeds do not exclude a rare one.

## Two further campaigns

These ran on a branch that was not merged.

| Commit | Seeds | Checks | Violations | Failed seeds |
| --- | --- | --- | --- | --- |
| ddfa353 | 71000 to 71101 | 18.1 million | 0 | None |
| 4d1f95d | 72000 to 72101 | 18.5 million | 0 | **72032** |

**Seed 72032 left one partition without a leader.** From its logs and the code:

1. Node 1 was killed before it applied a split. It was then moved out of the parent, so it never created its member of the child.
2. Before the child had replaced that member, node 2 came back with a disk from before the split.
3. A node without a replica answers a proof as a stale disk does. So node 2 counted two stale voters of three, and `hasStaleMajority` waited for an operator.

Node 3 had every acknowledged write. The first idea was to let node 1 say that it had never founded the child, which needs durable knowledge that its disk was never old.
Instead, a removed replica now [creates its member of the child first](bugs/k7_split_move_and_old_disk.md).
