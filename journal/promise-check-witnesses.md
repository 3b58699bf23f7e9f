# Do the promises hold with witnesses, tables and staged snapshots?

## Problem

Since dabfccc8, searches have got witnesses, tables with noise, guessed principals and readers. Gates skip replicas, snapshots are differences, moves overlap, splits apply writes, and builds are delegated.
An earlier black-box checker raised 3,402 false alarms in 5,527 comparisons of scores, had no organization large enough for a table, and could not use a missing hit as evidence.

A model that wrote none of these mechanisms read their code, and extended that checker. It shares no code with the project or [its own black-box check](promise-check.md), and is not in this repository.
It judges every exchange against [the guarantees](../docs/guarantees.md): no lost write, older version, leak or mixed generation, complete fresh answers, exact scores, the gate, feeds, backups and time bounds.

## What it now records

| Addition | Reason |
| --- | --- |
| Scores from the statistics that a profile reports. Those must be the true counts with some offset, or near them for a table, and equal in all answers from one table. | Noise cannot be recomputed. Stale answers now have their scores checked too. |
| 16,000 filler documents in two organizations, which one user must always find | They give tables with the release's own thresholds, and show a document that a copied or delegated unit lacks. |
| Documents with one writer, which all routers search throughout each write | Their states are totally ordered, so a missing hit proves that an unacknowledged revocation or delete was shown. No later search may undo it. |
| Cuts of 10 to 800 ms between one node and the others, while routers reach it | A member alternates between awaited and skipped. |
| Latencies of up to 40 ms on single links; absences during which logs are truncated; six nodes that join at once; a rolling upgrade | Replicas apply an entry at different times; differences; concurrent moves; version 2 beside 3. |

Ten runs had 304,000 witnessed reads, 1,465 refused calls, 18,000 reads on readers, 112 tables, 21,500 searches in one round, 851 staged snapshots, 585 applied splits and 16 scans that delegated units.
No log or profile shows the rest, so one run used coverage counters: 2,303 messages that skip a member, 800 searches of replaced texts, 113 audits of a replica by itself, 19 restored differences, and 130 records applied during a split.

## Planted defects

Runs of 30 to 70 s. A defect that shows in few answers is a class of bug that a passing run says little about.

| Defect | Violations | What missed it first |
| --- | --- | --- |
| The router ignores the witnesses' bounds | 86 | Cuts of only the incoming connections gave 1, probably because messages then take the node's own. |
| Confirmations await no member | 22 | |
| A page does not depend on a write that took a document off it | 4 | Two runs of 30 s, one of them with latencies. Only the missing hits show it. |
| The router trusts its guess of the principals | 2 leaks | |
| A table is not scaled; other partitions score with another count | 524; 496 | |
| The router trusts a reader without witnesses | 2 | Two runs on five nodes, with few readers. A third, in which confirmations ignored readers, missed that defect too. It showed on nine nodes. |
| A replica that the gate skipped answers without its audit | 16 of 220 routed searches of fillers; 0 of 395 with the audit | |
| A difference keeps a changed membership | 15 | |

## Findings

**A stale read, found by reading the code.** The [model](witnesses.md#the-model) proves a copied disk in one step. But in the first phase of its proof a copy answered requests for digests, and it awaits no member.
Leader A, witness B and reader C: C is cut off, B applies a write and is cut off before the timeout, and a copy of B's disk starts. Its digest let A acknowledge the write.
C did not know the copy yet, so it accepted the original B, whose bound still stood still. A replica now sends no digest in that phase.
`TestCopyOfWitnessConfirmsNoEntryBeforeAllVotersKnowIt` failed 60 of 60 times before. No run on real processes has hit that window of milliseconds.

**A member that became awaited during a confirmation** was never asked for that entry, timed out, and was skipped again. Four tests of witnesses failed in 19 to 41% of their runs on many cores for that reason.

Suspicions that the code refuted: a reader with an old disk (its proof needs every voter's log), a child that confirms writes before its parent's witnesses list the split, and an acknowledged entry that stops a healthy partition.

## Seeds

Each run has 0.3 to 1.1 million checks. Two ran at a time on three cores of a busy machine, and the last ten together at a load average of up to 265 on 32 cores. The last digit selects the faults: 0 mixed, 1 old disks, 2 the upgrade from dabfccc8, 3 growth, 4 latencies, 5 power losses, 6 copied disks, 7 builds, 8 lost majorities, 9 replaced nodes.

| Commit | Seeds | Result |
| --- | --- | --- |
| 8113ba92 | 101 | Failed: alarm A |
| 714dcb91 | 202, 203 | 202 failed: alarm B |
| 2dfa0691 | 204 to 209 | 209 failed: alarm A |
| 410334da | 117, 118 | Passed |
| c0455cef | 210 to 212, 217 | All but 212 failed: alarm A |
| 45246b00 | 227 | Passed |
| 40137e7c | 300 to 309 | No wrong answer. Time bounds: C in 302, D in 306 and 309, E in 301 |
| 6c536684 | 310 to 319 | 313 failed: alarm F. No wrong answer. 14 violations of time bounds in seven seeds: 13 by pages of the feed, like D and E but after up to 24 s, and one by a split during three successive faults |

| Alarm | Diagnosis |
| --- | --- |
| A: a warning about an audit in a node's log | The checker's. A split, a removal or an injected sync error had interrupted the audit, which is then repeated. These alarms had never reached the record before, because the logs were scanned after it was complete. |
| B: five scores | The checker's: its exact statistics for version 2 omitted the fillers. The same record passes with them. |
| C: a bulk request ran for 12 s, until its router stopped | The checker's: the API allows 30 s. |
| D: a page of the feed got 503 after 11.4 and 11.6 s | Successive faults, as in the known issue `feed_page_waits_for_silent_partition`. |
| E: the same after 12.4 s, with every node up | Open. Pages took 6 to 11 s on the starved cores, and the partition had just moved a replica. Inferred: after its first 8 s, a page ends at one failed call if an earlier lookup of that leader has failed. |
| F: a bulk line was `superseded_by_later_line` without a fault | The checker's, which allowed a repetition only during faults. The results were true, and the partition split 60 ms after the write. |
| A stale answer lacked a document whose attributes were written during the search | The checker's: a stale answer may omit a document with a recent write. |
| A cutover waited for 60 s | Only with a planted node that never ends a verification. The round for a generation that is not ready probably waits for it. |

## Changed tests

Every test that was changed or deleted since 1add6cef was compared with its replacement.

| Test | Verdict |
| --- | --- |
| Tolerances of tables, 1.25 to 1.56 | Weaker: the product admitted a further step. The factor is 1.25 again, before the rounding. |
| A term's share of the chunks after long documents are deleted | Deleted with chunk frequencies, but the mean length has the same risk. It is back for that. |
| `TestRowOfUsualColumnNamesIsADocument` | Weaker: all nine rows got `--single-header`, which five need. Each now has its expected result without the flag. |
| Scores with a profile's statistics | As strict as noise allows. The statistics must fit the counts, and a table must be equal in all answers. |
| `TestExpandedQueriesAgree…`, the script of `trust-guessed-user`, the cases `import_takes_unlisted_header_for_row` and `interrupted_copy_keeps_replica_indexing` | As strict. The first case still fails with dabfccc8. |
| `TestExportUnderLoadRestoresStateAtItsEnd` | As strict as separate secrets allow: both clusters must equal the reference in all matches. |
| The planner's busiest node, 1.2 to 1.3 times the mean, and its mean number of peers, 3 to 4 | Weaker, and not restored: concurrent moves and early splits changed the placements. |
| A search's profile | It accepts witnesses, so a run may check no barrier's duration. Not restored. |
| Tests of the result cache, chunk lists, warm-up searches, the decoder of zstd, the scheduler's polls and its share for indexing, and the home partition's own tokens | Deleted with their mechanisms. |
