# An independent check of the promises

The system's history checker was written with the system, so both can share a wrong assumption. `checks/promises` was written by a
model that read only the requirements, the API contract, the README and `docs/*.md`.

## Promises

| Promise | Rows of the report |
| --- | --- |
| An acknowledged write is saved, and a refused one is not applied | no lost write; no refused or unsent write is shown |
| The highest version wins, and a tombstone wins a tie | highest version wins |
| Nothing older or deleted is shown after an acknowledgement or a read, even if stale | no older version; no deleted document; content belongs to its version |
| Every hit was readable at one instant of the query | no leak |
| `stale: false` reflects every acknowledged write | fresh answer is complete |
| One named generation answers, with the documented scores to 1e-4 | hit matches in the named generation; scores and top hits; highlights; order |
| No earlier route after a switch, and a linearizable route | no earlier route; route |
| No cutover before the gate | gate refuses a paused generation |
| The feed is ordered and misses nothing | feed is ordered; feed misses nothing |
| The cluster recovers by itself | run completes; no process exits by itself |
| Rollback within 30 s; a 503 within 10 s; stale or refused only under a fault | `timing:` rows |
| Error codes, limits, bulk, queries, filters, cursors, analysis, generations, 202, commands | conformance |

## Method

Four nodes and two routers serve six organizations, two of them split from the start. Sixteen steps of a rebuild each overlap one of
sixteen faults, in seeded order: kills, pauses, reboots, empty, old and corrupt disks, splits and a drain. The next fault waits for
`genswitch cluster --check`. A quarter of the writes are late or repeated.

Each register has a lower bound over time, raised by every acknowledgement and every read. A read may show any version from the bound
at its start that was sent before its end. A hit needs its version, an ACL and the memberships to be possible at the same instant.
Scores are compared when the organization has at most 8 possible states, which is why some organizations are rarely written.

The first clients were closed-loop. They all blocked during an outage, and two runs recorded no 503 at all, so they are now open-loop,
and one outage outlasts the request timeout. Stale answers remain rare (35 in seeds 1 to 12), so that path is only lightly checked.
The gate is checked only with a paused generation and a partition without a majority.

The checker fails on 25 doctored records. In a `-tags faults` binary it also detected all 8 planted defects that were tried:
`apply-older-versions`, `forget-tombstones`, `ignore-member-removals`, `ignore-filters`, `mix-generations`, `acknowledge-route-early`,
`skip-gate` and `skip-read-barrier`.

## Searches over many partitions

After 86ee4e6, a search's scoring round lost its read barrier, partitions began to share a score threshold, and ranking moved to stored
impacts. The traffic above, now the profile `mixed`, hardly reaches that code. Its split organizations have 2 to 5 partitions and at most 200
documents, it checks no ranking after a cursor, and random writes seldom race in the one order that leaks. The profile `fanout` was written by a
model that wrote none of the server, but did read the search path in order to aim at it.

Each of its searches has one right answer whatever the timing, so no concurrent write excuses anything:

| Organization | Promise | Traffic |
| --- | --- | --- |
| `ranked-wide`: 6,000 documents, 16 partitions and then 18 | Exact scores, order, ties, pages, `sort` and `total`, on any replica | Edits change only trailing spaces. They replace index entries and cause merges, but keep every score. |
| `ranked-deep`: 3,000 documents, 1 partition and then 4 | The same | The same, with long posting lists, and 7 MB of unique terms so that segments exceed the 2 MiB from which workers merge. |
| `racing`: 6 partitions and then 8 | No leak, and a complete fresh answer, when memberships and ACLs are in different logs | Four users move between two groups. ACLs, deny lists and texts follow in an order that keeps 5 documents of each user readable matches at every instant, and 15 at none. Mixing two states gives a wrong answer. |
| `probed`: 4 partitions and then 5 | An acknowledged put, delete, grant or revocation holds at once | Eight writes to a new document with a unique term, each followed by the same search through the other router. |

A quarter of its faults pause one process at a time for 20 to 200 ms, so that writes commit between a search's rounds and reads are hedged.

The checker fails on 14 more doctored records. Temporary mutants of 908de09 were each run once, with seed 1:

| Mutant | Violations |
| --- | --- |
| The router does not confirm the memberships after scoring | 651 in `racing`, 437 of them hits that the user never could read |
| A repeated scoring round passes no new barriers | 194 in `racing`, 110 of them such hits |
| A repeated round counts as complete although an ACL changed | 35 in `racing` |
| A replica scores without having applied the first round's log index | 3 in `probed` |
| No read barrier | 761, in 15 rows |
| A threshold that proves too high is not corrected | 4 in `ranked-wide` and `ranked-deep` |
| The router drops other partitions' hits that tie with the threshold | 239 in `ranked-wide` and `ranked-deep` |
| On 0e5efc4, whose first round is parallel: its barriers serve the scoring round however new the memberships are | 3 in `racing`, 2 of them such hits |
| Replicas get a threshold that is too high by one part in a million | **None.** A replica may return hits below the threshold, so this probably changes no answer. |

The rows with 3 or 4 violations show that one run could miss such a defect. All mutants passed at the first attempt: they were selected by the
executable's name, and `genswitch up` runs a copy under another name.

## Runs

On a shared, saturated machine. One answer yields several checks.

| Commit | Run | Checks | Violations |
| --- | --- | --- | --- |
| fc40e19 | Seeds 1 and 2, closed-loop, 12 faults | 388,044 | 0 |
| 52723dc | Seeds 1 to 3, 15 faults | 1,096,526 | 58 under `timing:`. Those inspected were the client reusing a connection to a killed router; none recurred once that was fixed. |
| ed5b2b7 | Seeds 4 to 6 | 1,226,592 | 0 |
| ed5b2b7 | Conformance | 1,529 | 4: the lost rollback target and the missing features |
| 44cd690 | Seeds 7 to 12 | 2,597,940 | 0 |
| 8f99b02 | Seed 13 | 257,178 | No wrong answer, but the cluster did not recover from a corrupt byte and a reboot, with 4,340 under `timing:` |
| 8f99b02 | Conformance | 1,529 | 3: the missing features |
| f921118 | Seeds 1, 2 and 13 | 1,371,430 | 0. Seed 13 recovered only because its timing differed; that fault stands. |
| f921118 | Conformance | 1,529 | 0 |

The runs above are of the profile `mixed`. Those below ran on 8-core virtual machines, except where the 32-core machine is named.
None had a violation, not even under `timing:`.

| Commit | Run | Checks |
| --- | --- | --- |
| 908de09 | Conformance, and `mixed` with seeds 101 to 104 | 1,590,820 |
| 908de09 | `fanout` without the unique terms, seeds 100 (32-core machine) to 104 | 3,124,502 |
| 859ff18 | `fanout`, seeds 105 to 108 | 2,527,649 |
| 0e5efc4 | Both profiles, seeds 109 to 114 | 6,437,327 |
| 071c85e | Conformance, and both profiles with seed 115, on the 32-core machine | 899,819 |

### Acceptance, on 396ed31

On the 32-core machine, which chaos runs saturated meanwhile. No answer was wrong, and no `timing:` row had a violation.

| Run | Checks | Violations |
| --- | --- | --- |
| Conformance | 1,529 | 0 |
| `mixed`, seeds 201 to 206 | 2,610,275 | 0 |
| `fanout`, seeds 201, 202 and 204 to 206 | 2,999,490 | 0 |
| `fanout`, seed 203 | 339,597 | **2:** "no process exits by itself" and "run completes" |

**Seed 203 failed, most probably because of the way it was started.** Two nodes that `old_disk_majority` had paused with SIGSTOP vanished without
a line in their logs, so the cluster could not recover. The check ran in the background, and the shell that had started it ended within about a second of that pause.
The same happens without genswitch: of two `sleep` processes under a background script, the stopped one died of SIGHUP when the shell ended and the
running one lived. In the foreground both lived. The nodes' own exit signals were not recorded, so the cause is inferred. One diagnostic run of the
same seed and binary, with the shell kept open, passed 599,326 checks; it does not replace the failed run. Neither the server nor the check was changed for it.

**The checker crashed on the record of `mixed` seed 201.** It divided by zero when it scored a hit with the statistics of a possible state in which no
title has a term. Such a state now explains no score, which can only reject more. The same record was checked again, and is in the table.
A review of that fix found that `max` could drop the NaN of a later chunk, which the fix now keeps. That record was not checked a third time.

## Findings

1. **One corrupt byte and a reboot of all nodes stop the cluster until an operator runs `recover`.** In seed 13 a text file's corruption
   stayed latent while `cluster --check` passed. The node found it as the reboot began, and discarded its identity with its intact log. The others
   then waited for that identity: the control group and 7 of 10 partitions gave 503 for the remaining 2 minutes, and the running node
   was shown as `unreachable`. The guarantees list each failure as survived, and "a reboot while another voter is lost for good" as not.
   They do not say that one corrupt byte loses a voter for good.
   To reproduce: write 50 documents to 3 nodes, kill all, remove their mark directories, invert the middle byte of one node's `.wal` file,
   and restart them. `recover --lost` of that node restores service. The check was left as it is, so a seed can still meet this.
2. **Undoing a staged rollout removed the rollback target.** After a cutover to g2, a 10% rollout of g3 and a rollback from g3, a rollback
   from g2 was `no_rollback_target`. Fixed by 8f99b02, and checked by `check_rollback_after_undone_rollout`.
3. **Prefix queries and `strip_html` were specified but not implemented** at 8f99b02. They pass at f921118.
4. **Documentation,** at 44cd690. The README links a missing `docs/development/benchmarks.md`. `docs/api.md` called staged rollouts unsupported.
   The fault file holds `{"id": ..., "plan": {...}}`, not a plan, and a bare plan is silently ignored. Not stated: a cursor can repeat or
   skip a document that is edited between pages, and a second rollback returns to the generation that the first one left.

## Review of changes to the chaos tests

Done last, from the history of `internal/testing/chaos` only.

| Change | Verdict |
| --- | --- |
| `acknowledge-before-sync` cuts power twice | As strict: the same rule must fire, with more occasions. |
| `apply-older-versions` expects `no_lost_write` | Weaker. `no_older_version` keeps `skip-read-barrier`, but no test now shows that it sees an older version that was applied. This check saw 263 such reads under that defect. Expect both rules, with more late writes if needed. |
| A build refused with `insufficient_disk` is retried | Right in principle, since that refusal is documented. But `WaitsForDiskSpace` is set for every run, so a spurious refusal without a disk fault is retried too. The retry loop is in another package and was not read. |
| The default seeds went from 1 and 2 to 2 and 4, in f8a1a34 | Weaker, and unexplained in the commit. Seed 1 had failed, and now runs only with `-regressions`. Restore it. |

## Combined features

`conformance_combinations.py` has directed scenarios, because random faults had missed every failure that needs two features. On a server
from before the fencing of old copies (e49a349), the return to a former host showed a revoked document and accepted a revoked token, and an
erased text was still in all three logs after 90 s. Both pass on eda6741. The reference follows the new query syntax from docs/api.md alone.
Four expectations changed with the documented API: `e-mail` needs adjacent tokens, `"acl": null` and IDs with a prefix are refused, and half
of a surrogate pair is accepted in a text.

## Repairs, cuts and restores

A model that wrote none of the server extended a third checker, which shares no code with this repository and is not part of it. It runs nodes
and routers as processes, cuts single links with nftables, and records every exchange. Besides the promises above, it checks these:

| Promise | Check |
| --- | --- |
| A closed register grants nothing, the mistake is fenced, and a late begin is refused | Repairs race with writes. Some pause between their steps, and some `genswitch repair` commands are killed there and repeated. |
| An awaiting document is hidden, and an answer that omits it is stale | Grants follow an invalid edit, or name the version that they await. |
| A control change needs a precondition, and a late one undoes nothing | After a rollback, cutover or resume, a request that would undo it is sent with the earlier sequence. |
| A router serves one cluster | The standby has the primary's certificates, and its routers list the primary's nodes first. |
| A backup is a cut | For each export and organization, one instant must fit every register. Exports run throughout the faults. |
| A target is closed, and then has its last complete backup | A standby follows the chain under its own faults and splits, and `restore` is killed at random. After its promotion, its export and its answers are compared with the backup. |
| Ordinary faults cause no second history, divergence or failed audit | Audits run every 10 s, and all logs are searched. |

Faults are kills, pauses, cut and lossy links, reboots, empty, copied and old disks (one at a time), drains and moves. The machine was shared, and often saturated.

| Server | Seed and emphasis | Events | Faults | Backups | Result |
| --- | --- | --- | --- | --- | --- |
| deb4667 | 1, without the new checks | 48,890 | 29 | 0 | Passed |
| 85e16f6 | 2, all faults | 42,812 | 28 | 64 | **Finding 1** |
| 85e16f6 | 3, old disks, moves and splits | 67,235 | 146 | 134 | **Finding 1** |
| 85e16f6 | 4, disk faults | 67,576 | 84 | 130 | **Finding 1** |
| 85e16f6 | 5, long cuts of three nodes | 88,034 | 26 | 187 | **Finding 1** |
| 5959a8e with the fix of 1 | 6, stopped workers | 88,155 | 40 | 191 | Passed |
| The same | 7, all faults | 47,723 | 29 | 82 | **Finding 2** |
| The same | 8, a lagging voter beside a dead one, and `restore --org` | 68,111 | 46 | 161 | **Findings 3 and 4,** and a page of the feed that looks like 2 |
| 622dd56 with the fixes of 1 and 2 | 8, as above | 75,770 | 45 | 157 | **Finding 4** only |
| The same | 10, all faults | 59,782 | 43 | 106 | **Finding 4** only |
| The same | 11, old and copied disks, moves and splits | 48,856 | 106 | 83 | Passed |
| 1497efe | 12, all faults | 60,370 | 50 | 116 | **Finding 4** only |
| 1497efe | 13, disk faults and `restore --org` | 66,383 | 73 | 139 | **Finding 4** only |
| 1497efe | 14, old disks, moves and splits | 65,908 | 140 | 131 | **Finding 4** only |

1. The feed [omitted the ACL of a put to closed content](bugs/feed_omits_acl_of_put_to_closed_content.md). Fixed.
2. It also omitted an attribute update of closed content. Fixed.
3. A split of another organization moved all keys of a `restore --org` to the child, and left its line counts with the parent. The standby then reported
   lost lines and refused the increment. 37dac0e fixed that independently.
4. The feed of a restored cluster omitted an attribute update that arrived before an older put. One line of the backup installs both at one position,
   and a position yields one change. Fixed: that line takes two positions.

The checker was wrong too, and the same records were checked again after each correction. It expected a backup to keep an attribute update below the text's version,
took content for discarded before the begin was acknowledged, ignored `acl_result` in a 429 when counting, and accepted only `epoch_conflict` as the refusal of a late cutover.
It also expected reads without `user` to return a closed register's value; docs/repair.md now says that they do not.

**Confirming every answer by a quorum cost no availability that these runs could show.** Three nodes had one fault at a time for 80 s, with both binaries running side by side.
Each cell is a47f7d4, then 5959a8e with the first fix, over about 30,000 searches and writes:

| Seed | 503 or no response | Over 1 s | p99 (ms) | Slowest (ms) |
| --- | --- | --- | --- | --- |
| 21 | 4, 4 | 88, 102 | 66, 69 | 1,500, 1,809 |
| 22 | 1, 1 | 137, 123 | 330, 204 | 4,018, 3,412 |
| 23 | 5, 4 | 67, 47 | 68, 67 | 1,864, 1,447 |

`checks/promises` had judged each bulk line alone. It now also checks their order, `superseded_by_later_line` and the counts, with 8 more doctored records.
On 85e16f6 it passed conformance (3,456 checks) and seed 301 of `mixed` (459,007) and `fanout` (628,617).

## Majority barriers, two rounds and the caches

A model that had written none of these changes read them and recorded histories, at a machine load of 30 to 330. *Small caches* is a binary whose index cache is limited to 64 KiB and whose row cache to 16 KiB.

| Checker | Seeds | Server | Result |
| --- | --- | --- | --- |
| The separate history checker | 31 to 36; 36 with small caches | From d59b13f to 0a8d05f, before majority barriers | No violation |
| | 37, 38 and 40: one-way cuts, old disks with moves and splits, lost majorities; 159 faults | 6583d3d to d209b3f | No violation |
| | 39: a lagging voter beside a dead one | 3c5d718 | One violation, the checker's: it expected a group to list a membership during its repair. Corrected, the same record passes. |
| | 41 with small caches, 42 with planned reboots, and 43 | b5f1cb4 to 287e55a | No violation |
| `chaos` | 2001 to 2006; 2011 to 2016 with small caches | 6583d3d; d209b3f | No violation |
| | 2021 to 2028; 2031 under the race detector | 134a32e; 287e55a | No violation or race. Seed 2032 was interrupted by my own time limit, and has no result. |
| `checks/promises` | 411, `mixed` and `fanout` | Just before d209b3f | No violation |
| Its conformance | | The same | **One failure:** an invalid delete before a grant closed the content, which then looked deleted to reads without `user`. It is now awaited like an edit. |

An organization of 40,000 documents and 40 groups was compared with a brute-force search: 280 queries of seven kinds, with totals, `or` filters, and the first 10 hits against the first 1,000. They followed an upgrade from
a47f7d4, a rebuild in audience order, a kill that zeroed a block of or truncated each segment file, and a split, each with 6,305 later changes. Two seeds had no difference; only one cut over to the rebuilt generation.

The scripts of seven known issues that these changes closed pass unchanged. No run had a memory limit or lost unsynced writes.

## Repositories, shared indexes and removed partitions

A model that had written none of these changes read them and recorded histories, at a machine load of 20 to 330. It wrote the fixes below, which no other model has checked.

| Promise | Check |
| --- | --- |
| A backup has every earlier write, and a standby or a restore equals it: registers, synonyms, content types, schemes, the route and scores | A seeded script mixes writes, splits, erasures, `restore --as` and generations with overrides under a 1 s schedule, while it kills and pauses nodes of both clusters. It is not part of this repository. |
| No restore brings back an erased organization, and no chunk keeps its text | The same script restores an earlier backup and decompresses every chunk. A directed run did the latter on MinIO, which was killed during the erasure. |
| A promotion needs no repository. Rotating certificates keeps tokens and writes. | One directed run: MinIO was paused, and a process restarted after each step of two rotations. |
| Generations that share indexes answer as full builds do, and either can be paused or dropped | `chaos.TestSharedIndexesBreakNoPromise`, and directed runs of `recover` from a disk from before a drop |
| Removing a partition changes no answer, and stops no replica or export | The history checker, which erases split organizations, and the same runs of `recover` |

| Checker | Seeds | Server | Result |
| --- | --- | --- | --- |
| The separate history checker | 51, all faults; 52, old disks, moves and splits | 7e355b73 | **Finding 1** in both |
| | 53, stalls and lossy links | 7e355b73 | Passed |
| | 54 and 55, as 51 and 52 | 215aeea1 | Passed |
| | 56, lost majorities | 215aeea1 | **Finding 2** |
| | 57, lost majorities and cut-off routers; 58, lagging voters and planned reboots | ddde856f with the fix of 2 | Passed |
| | 59 to 61, as 51 to 53, after all fixes | 82ab1ba4 | Passed |
| `chaos` | 3101 to 3112 | 915e1795 | Passed |
| `chaos` with shared indexes | 3001 to 3004; 3005 to 3011 | 7e355b73; 9d9447a1 | Passed |
| | 3012 | 9d9447a1 | **Failed** without a violation: a cutover overtook the test's pause, which got the documented `epoch_conflict`. The test now repeats the pause, and the seed then passed. |
| `checks/promises` | Conformance; 511, `mixed` | 215aeea1 | Passed |
| | 511, `fanout` | 215aeea1 | **377 unexpected hits,** all of a current, readable document whose ID was the query. That is now a documented match, so the probes got other IDs. |
| | 511, `fanout` with those IDs | ddde856f with the fix of 2 | Passed |
| The script for backups | 1; 2 | 7e355b73 | Passed; **finding 5** |
| | 3 and 4 | 215aeea1 | Passed |

The history checker still sorted `tag10` before `tag9`, and so reported 3,314 violations in seeds 51 to 53. With the documented collation, the same records have none of those.

All findings are fixed, each with a test. Directed runs confirmed 3, 4, 6 and 7, which came from reading the code.

1. A replica that had missed a split waited for a copy of the removed child. It never caught up, and kept the erased data.
2. A router with an earlier map asked a removed partition for an export's marker, and the export failed.
3. A backup that resumed after the activation of a restored organization omitted it.
4. After a repository was deleted and created again, `restore --activate` took its backup 1 for the one that it had loaded, and opened with a deleted document.
5. A restored route lost `rolled_back`, so the console would have offered the rejected generation as the rollback target.
6. An erasure kept the temporary chunks of an unfinished manifest. And a rewrite whose temporary file another erasure had deleted counted as done.
7. `verify` reported the objects that a concurrent `prune` deleted as damage.

Two mutants ran in the short test of shared indexes. It detected one that ignores overrides when it chooses an index. It **missed** one in which a paused
generation pauses the index that it shares, probably since its pauses are far shorter than the 5 s limit.

No run covered a rolling upgrade, a memory limit or overload.

| Changed test | Verdict |
| --- | --- |
| `TestUnknownCorpusEndsBalancedInFewCopysets` lets 25% of the data move, not 15% | Weaker. The planner now moves 10 to 19% on purpose, and the test also bounds the busiest node. |
| `TestRefusalsAreDelayedOnlyBeyondTheirRate` and those of the batch clock | Deleted with their code. |
| `TestFilesThatAPowerLossHasTornAreIndexedAgain` tears only unsynced files | Narrower, as a power loss is, and it adds an unwritten sector. |
| CI runs only the concurrent tests of `engine/search` under the race detector | Weaker, for five minutes of CI. |
| All others, up to 9d9447a1 | As strict. |
