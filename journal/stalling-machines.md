# What sets the p99 while machines stall, and during a build?

## Problem

The profile `uneven` had a worst p99 of 74, 541 and 200 ms, against a promise of 150. The suspected cause was a *shared copyset*: both slow machines hold replicas of the same partitions.

A modified benchmark fixed the slow pair and recorded every query's profile. *Reduced* runs below have 6 machines and 250,000 documents, two clusters at a time on an otherwise idle
32-core AMD EPYC guest. Pairs of figures are p99s in ms, for all organizations and for the largest. No run had a violation.

| Reduced, one run each, worst window | Separate copysets | A shared copyset |
| --- | --- | --- |
| Before | 37, 51 | 131, 189 |
| With probes (below), alone | 34, 45 | 139, 176 |

## The bound

A slow machine stalls for 20 to 100 ms, and then runs for half as long. **Simulated** waits, in ms:

| A read waits for | p50 | p90 | p99 |
| --- | --- | --- | --- |
| One particular slow machine | 15 | 62 | 88 |
| Either of two | 0 | 32 | 62 |
| Either of two, twice, 8 ms apart | 3 | 38 | 67 |

Every search of the largest organization reads every copyset, and takes 17 ms by itself. So in a shared copyset its p99 is at least 79 ms, and **no majority barrier reaches the target of 50.**

## Changes

| Change | Evidence | By itself |
| --- | --- | --- |
| Probes find stalling routers and nodes. Nodes no longer report their lateness. | That report expired, and real searches then tested the node. The punctual replica hedged to the stalling ones. | Hedges fell from 13% to 1% of the calls in a shared copyset. The p99 did not. |
| A barrier asks all voters at once if the fastest quorum is slow. | Waits followed the table's first row. The hedge came after twice the estimated round trip, so after 50 ms. | Outside a build, 101, 135 became 91, 100. Single runs on a shared machine, with other changes between them. |
| Stalling servers are ranked. | In a build the punctual replica counted as stalling too, and lost searches to the others. | Waits for requests to slow nodes were 19 to 36 ms of the largest organization's slowest 2%, and then left the six longest stages. |
| New segments are verified on half of the cores. | In a trace, populating pages took 520 ms of 3 s, in calls of up to 12 ms. | Largest organization in a build, 3 machines, no stalls: 97 and 159 became 77 and 63. |
| Copies and loops yield to the network poller. | Go polls only when no goroutine can run, or after 10 ms. | Below |
| A read overlaps its barrier's confirmation, and up to 64 rounds wait at a stalled voter. | Each further exchange can meet another stall. | Below, only together |
| A call notes what all its partitions have seen before it waits for the first confirmation. | Confirmations took 91 and 153 ms in the two worst reduced runs. | Not measured |
| A worker has idle priority from its start. | The first 2 s of a build were its slowest. | Not measured |

| Reduced, shared copyset, largest organization in the build | p90 | p99 |
| --- | --- | --- |
| The first four changes | 111; 103; 83 | 243; 165; 120 |
| And yielding to the poller | 91; 89; 79 | 147; 222; 130 |
| And the overlap and the 64 rounds | 80; 85; 83 | 122; 172; 118 |
| And a further processor, with verification on a thread at nice 15 (not adopted) | 77; 71; 85 | 120; 119; 152 |

The cost of yielding and of the limit on verification, with 3 nodes on 12 cores and 400,000 documents, side by side. The host stole over a core of each cluster in the first run.

| | Worst p99 | Largest organization | MB/s per core |
| --- | --- | --- | --- |
| Without | 71; 32; 27 | 91; 47; 40 | 18.7; 32.2; 13.1 |
| With | 80; 18; 16 | 103; 21; 26 | 20.2; 31.7; 35.6 |

## Full profiles

| Worst window, shortened phases | All organizations | The largest | Guards held |
| --- | --- | --- | --- |
| `uneven` before | 74; 541; 200 | 120; 743; 463 | 1 of 3 |
| `uneven --explain-tail`, before the loops yielded and workers started idle | 53; 103; 152 | 80; 158; 224 | **1 of 3** |
| `uneven` with all changes; the host stole 2.4 cores in the first build | 272; 143; 56 | 389; 216; 71 | **1 of 3** |
| `standard --explain-tail`, as in the second row | 31; 27; 23 | 47; 63; 42 | 3 of 3 |

**Each of the four new runs whose traffic met a shared copyset broke the guard, and neither of the other two did.** The reduced runs were too easy: in the full profile the remaining machine of 2 cores does
about three times the work for the largest organization, and is probably near saturation. `standard` had a p99 of 11 to 13 ms without a build. In it, revocations had 53, 311 and 117 ms, which is not diagnosed.

With one of three nodes stopped for 400 of every 600 ms, the search p99 was 11, 16 and 22 ms. It was 7 to 24 with one paused or killed, and no second was slow. The preceding baselines had 28 to 85 ms, so a ratio says nothing.
Killing one of three nodes halfway through a build of 200,000 documents failed no request in three runs.

## Rejected

| Option | Reason |
| --- | --- |
| Scattered replicas | By counting: 8 partitions then cover up to 24 of the 66 pairs of machines, and disjoint copysets 12. Not run. They would spread the remaining machine's load, so the full profile may yet favor them. |
| A barrier that asks witnesses outside the partition | The other two voters could then acknowledge nothing without the reader or its witnesses. A majority would no longer suffice for writes. |
| Short kernel time slices for nodes and routers; `SCHED_IDLE` threads in the node | No gain in two noisy runs each |
| Moving all replicas off one slow node | Not built. It would end shared copysets in `uneven`, where one machine stays slow, but at full size a move takes far longer than the slow periods seen so far. |
