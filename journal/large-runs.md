# 50 million documents on 96 machines

One machine hides the network, the disks and the stragglers. **No run here has a rebuild rate:** the specified load exceeded the capacity of 96 machines
before any build began, and that of 24 once one did. Each figure is from one run. [Sizing](../docs/sizing.md) extrapolates from them.

## Method

Each virtual machine had 3 AMD EPYC cores and 12 GiB, and ran a node and a router, in one of three zones. On a saturated machine the node used 1.1 cores and
the router 0.2; 0.4 were stolen, and the rest went to build workers, the kernel and the network's tunnel. Eight machines of 5 cores generated the load, and two for the quarter.

The binary was from the commit "Record the review of the design". `bench script --profile large` ran all steps on one load, with two bulk requests in flight for each core.
`init` cut the four largest organizations into partitions of 2 GB and the others at 0.9 GB, with `--split-mib 3072 --split-documents 1000000`. I chose the numbers of
partitions, 725 and 189, for an even first placement, because a disk had only 20 GB for builds. A third generation was created paused after the load, for the faults.
The seeds were 2284327858, and 980622937 for the quarter. Merges had settled 50 s after the load: low-priority processes used 0.01 cores.

## The main job

| | Quarter | `large` | Throughput ratio (target 3.4) |
| --- | --- | --- | --- |
| Nodes; cores; documents; text | 24; 72; 12.5 million; 84.4 GB | 96; 288; 50 million; 337.6 GB | |
| Bulk load | 544 s, 155 MB/s | 703 s, 480 MB/s | 3.1 |
| Splits and moves | 0 and 0 | 0 and 28 | |
| Scan, to 99.9% | 405 s, 2.9 MB/s a core | 382 s, 3.1 MB/s a core | 4.2 |
| From create to ready | 453 s | 566 s, a second after I halved the load | 3.2 |
| First cutover | 127 s | 323 s: 209 at the full load, past the client's timeout of 180, and the rest at a quarter and then a sixteenth | |
| Rollback; second cutover | 0.5 s; 122 s | 0.1 s; 19 s, at a sixteenth | |
| **Raw figure, not a rebuild rate** (create to cutover; target 12.5) | 2.0 MB/s a core | 1.3, with part of the gate at the lower loads | 2.6 |

| Guard, from the warm-up to the end of the job | Limit | Quarter | `large` | Quarter, at a quarter of the load |
| --- | --- | --- | --- | --- |
| Violations in the whole run, faults included | 0 | **0** in 6.9 million requests | **2** in 32.8 million, [both of `visibility`](#faults) | In the first column |
| Query p99, worst 10 s window; the largest organization's | 150 ms | 2.1 s; 3.0 s | 3.3 s; 3.4 s | 265 ms; 396 ms, from the create on |
| The same before the build | | 1.1 s; 1.6 s | 2.0 s; 2.7 s | 54 ms; 81 ms, in the sweep |
| Stale, refused or failed: before the build; during it | 0.1% | 0.3%; 11% | 19%; 32% | 0; 1 request |
| Edit visible after its acknowledgement, maximum | 5 s | 5.4 s | 9.4 s | 0 |
| Revocation p99 in the build | 1 s | 465 ms | 814 ms | 93 ms |
| Revocation p99 in the bulk load | 1 s | 129 ms | 181 ms | |
| Rollback | 30 s | 0.5 s | 0.1 s | 0.1 s |

The last column is a second job on the same cluster: ready after 144 s, cutovers of 23 and 9 s, and a raw 7.0 MB/s a core. It still broke the latency guard, so
**I found no load at which a job keeps the guards.** `large` had no time for a second job, and broke that guard at a sixteenth of the load without a build.
With little or no traffic, it built the second half of a generation in about 45 s, or 14 MB/s a core.

Latency includes refused requests. The maximum of visibility runs to the end of a repeated probe, so it includes the probes' own latency; the checker's rule asks whether an answer
that began after 5 s lacked the edit.

![Latency and lag through both jobs of the quarter](rebuild-24-nodes.svg)

[The main job of `large`](large-job.svg) is drawn in the same way, by `benchmarks/cluster/plot_run.py`. Its machines, as minimum / mean / maximum, with [each one during the scan](large-machines.csv):

| | Bulk load | Scan | First gate, two generations |
| --- | --- | --- | --- |
| Idle cores | 0.5 / 1.4 / 2.2 | 0.1 / 0.1 / 0.9 | 0.1 / 0.3 / 1.1 |
| Stolen cores | 0.0 / 0.1 / 0.6 | 0.1 / 0.4 / 0.6 | 0.0 / 0.3 / 0.6 |
| Peak anonymous memory, GB | 1.2 / 1.5 / 1.8 | 1.8 / 2.1 / 2.6 | 1.6 / 2.3 / 2.8 |
| Disk at the end, GB | 7.6 / 9.9 / 11.7 | 11.7 / 14.8 / 17.4 | 12.1 / 15.7 / 18.9 |
| Disk reads, MB/s | 0 / 0 / 1 | 7 / 15 / 23 | 4 / 11 / 20 |
| Disk writes, MB/s | 27 / 35 / 46 | 18 / 21 / 25 | 7 / 10 / 16 |
| Sent, MB/s | 7 / 12 / 18 | 6 / 12 / 26 | 2 / 3 / 3 |

CPU profiles of 12 machines during the scan have no dominant function. In the node, searches took 39%: 12 for scoring, 11 for statistics and 12 for titles and snippets. Rounds took 9%,
apply 8%, feeding the workers 8% and copying segments 6%. System calls were 24% across these. In the router, 36% was in the HTTP handlers, of which a third was puts, and 13% in the links' system calls.

## Queries without a build

One generation, 16 s at each rate. Cells are p50, p99, and the share of all requests that was degraded.

| Share of the specified load | Quarter (5,400 queries a second) | `large` (21,600) |
| --- | --- | --- |
| 1/8 | 15 ms, 51 ms, 0% | 22 ms, 170 ms, 0% |
| 1/4 | 15 ms, 53 ms, 0% | 32 ms, 258 ms, 0% |
| 1/2 | 18 ms, 100 ms, 0% | 132 ms, 1.8 s, 3.6% |
| 1 | 104 ms, 1.1 s, 0.3% | 125 ms, 2.0 s, 19% |

**The full rates** (60,000 queries, 25,000 edits and 3,000 permission changes a second, for 25 s with two generations) are missed by far: 36% of the requests were refused, 4% stale, and 35% failed or
were dropped by the generators' limit on requests in flight. Query p99 was 4.2 s and revocation p99 2.2 s.

## Faults

All were at the specified load, during a build. The plots of [`large`](large-faults.svg) and of [the power loss](large-power-loss.svg) show each second. The generators kept sending to the routers of
unreachable machines, as no load balancer would. `large` had three generations, so overload hides much of each fault: 43% of the requests were degraded just before the first.

| Fault | Outcome |
| --- | --- |
| A node destroyed | 44% degraded, and query p99 4.0 s. Revocation p99 was 3.2 s, about the dial timeout to its router. The node was not replaced. |
| A zone (32 nodes) cut off for 30 s | 56% degraded, query p99 7.7 s, and revocation p99 up to 30 s. 13 s after the cut ended, the share was 46%. |
| A rollback during that cut | 1.9 s. After the traffic had stopped, the build ended and passed the gate in 13 s: 49,710,389 documents on 2,152 replicas. |
| Power loss of 24 machines with 3 million documents, restart after 5 s | Under 10% degraded from 13 s after the restart, and under 1% from 38 s. The build resumed, and the cutover followed. **0** violations in 1.3 million requests. |

**Two answers broke the 5 s limit on visibility.** Both were marked `stale`, and lacked an edit that had been acknowledged 5.2 and 6.2 s earlier. They came 16 and 18 s after the end of the cut's
window, of which the checker excuses 15, while half of the requests were degraded and a generation had just been dropped. No rule of safety was violated, in 465 million checks.

## What is still broken at scale

1. **A query costs in proportion to its organization.** A mean query makes 5.4 partition searches on `large` and 1.9 on the quarter. Four times the nodes served one to two times the queries without refusals.
2. **In overload, background work now starves.** The scan and the gate took longer than in the earlier attempt, and 1.7% of the requests were stale in place of under 0.2%. I did not isolate the cause. My guess is that a paging node
   runs four times the threads and searches, on cores that are already saturated, and that the gate and the scan yield to them. Before both changes, [six machines](large-fixes.md) passed the gate in 20 s at this load. The
   cluster of the power loss, which fitted its memory, took 6 s for a quarter of the documents.
3. **Readiness needs every replica within 2 s at once.** For the last 80 s on `large` the new generation's worst lag was about 3 to 6 s, and the active one's mostly 1 to 3 s. It no longer grows, but I do not know whether the build would have ended at the full load.
4. **The scan's tail.** The last replica finished 92 s after the median one's main pass. Catch-up passes were 1% of the bytes but took up to 96 s on a saturated node, where they run at idle priority.
5. **A closed-loop load ends with its slowest generator.** `large` loaded 650 MB/s for the first 300 s; two of eight generators then ran on alone.
6. **The audit and the check** took 105 and 230 s for `large`, and 37 and 191 s for the quarter.

## The earlier attempt

The same machines, with partitions of 0.85 GB and the binary of "Add bench script, and figures for each second". [Its findings](large-fixes.md) and [the cost of a query over many partitions](fan-out.md) were worked on in between.
Queries improved, and the build in overload got worse.

| | Quarter | `large` |
| --- | --- | --- |
| Bulk load; splits and moves | 597 s; 12 and 28 | 816 s; 47 and 84 |
| Scan; create to ready | 196 s; 257 s | 251 s; 486 s, when I lowered the load to an eighth |
| Cutover; rollback; second cutover | 98 s; 1.2 s; 87 s | 45 s; 1.2 s; 47 s, at an eighth |
| Raw MB/s a core | 3.3 | 2.2 |
| Query p99, worst window, before the build; in the job | 1.8 s; 2.8 s | 2.5 s; 4.1 s |
| Degraded before the build; during it | 10%; 20% | 27%; 34% |
| Maximum visibility; revocation p99 in the build | 3.7 s; 506 ms | 12.9 s; 651 ms |
| Partition searches a query | 3.2 | 10.3 |
| Query p99 at 1/8, 1/4, 1/2 and all of the load | 197 ms, 223 ms, 518 ms, 1.6 s | 711 ms, 2.7 s, 2.8 s, 2.5 s |
| Full rates | | 63% refused, 11% failed or dropped |
| Violations; requests | 0; 4.9 million | 0; 23.7 million |

Its faults were a destroyed node and a cut zone during a build, a rollback during another cut (2.1 s), a node replaced with an empty disk (complete within 3 minutes), and power loss with 1.5 million documents.
Its lag rose to 124 s after the scan and then stayed between 8 and 17 s. A dropped generation's disk was freed up to 2 minutes late, and `cluster --check` passed before a replaced node had its indexes. I had wrongly
blamed its slow gate on the queue of merges, which that binary's gate did not use.
