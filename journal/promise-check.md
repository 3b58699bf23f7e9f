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

## Runs

On a shared, saturated machine. One answer yields several checks.

| Commit | Run | Checks | Violations |
| --- | --- | --- | --- |
| fc40e19 | Seeds 1 and 2, closed-loop, 12 faults | 388,044 | 0 |
| 52723dc | Seeds 1 to 3, 15 faults | 1,096,526 | 58 under `timing:`. Those inspected were the client reusing a connection to a killed router; none recurred once that was fixed. |
| ed5b2b7 | Seeds 4 to 6 | 1,226,592 | 0 |
| ed5b2b7 | Conformance | 1,529 | 4: findings 2 and 3 |
| 44cd690 | Seeds 7 to 12 | 2,597,940 | 0 |
| 8f99b02 | Seed 13 | 257,178 | No wrong answer, but the cluster did not recover: finding 1, with 4,340 under `timing:` |
| 8f99b02 | Conformance | 1,529 | 3: finding 3 |
| f921118 | Seeds 1, 2 and 13 | 1,371,430 | 0. Seed 13 recovered only because its timing differed; finding 1 stands. |
| f921118 | Conformance | 1,529 | 0 |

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
3. **Prefix queries and `strip_html` were in the contract but not implemented** at 8f99b02. They pass at f921118.
4. **Documentation,** at 44cd690. The README links a missing `docs/benchmarks.md`. `docs/api.md` called staged rollouts unsupported.
   The fault file holds `{"id": ..., "plan": {...}}`, not a plan, and a bare plan is silently ignored. Not stated: a cursor can repeat or
   skip a document that is edited between pages, and a second rollback returns to the generation that the first one left.

## Review of changes to the chaos tests

Done last, from the history of `internal/chaos` only.

| Change | Verdict |
| --- | --- |
| `acknowledge-before-sync` cuts power twice | As strict: the same rule must fire, with more occasions. |
| `apply-older-versions` expects `no_lost_write` | Weaker. `no_older_version` keeps `skip-read-barrier`, but no test now shows that it sees an older version that was applied. This check saw 263 such reads under that defect. Expect both rules, with more late writes if needed. |
| A build refused with `insufficient_disk` is retried | Right in principle, since that refusal is documented. But `WaitsForDiskSpace` is set for every run, so a spurious refusal without a disk fault is retried too. The retry loop is in another package and was not read. |
| The default seeds went from 1 and 2 to 2 and 4, in f8a1a34 | Weaker, and unexplained in the commit. Seed 1 had failed, and now runs only with `-regressions`. Restore it. |
