# 50 million documents on 96 machines

## The earlier attempt

One machine hides the network, the disks and the stragglers. **Neither run here has a rebuild rate:** the specified query load exceeded the
machines' capacity before any build began. Each figure is from one run. [Sizing](../docs/sizing.md) extrapolates from them.

Each virtual machine had 3 AMD EPYC cores and 12 GiB, and ran a node and a router, in one of three zones. I had planned 64 machines of 4 cores, but
each had 25.7 GB free, for an expected mean of 23.3 GB. On a saturated machine the node used 1.0 to 1.2 cores, the router 0.3 to 0.4, and 0.2 to 0.3
were stolen; the network's tunnel took about 0.7 in a rehearsal on 4 cores. Eight other machines generated the load, and two for the quarter.

A load takes 14 minutes, so I added `bench script`, which lets one load serve every experiment, and steered it through a pipe. Every organization above
0.85 GB was split at `init`. The binary was from the commit "Add bench script, and figures for each second", before that was rebased: it lacks "Share the
background goroutines between the gate and merges" and everything later. The seeds were 2041597689, and 3122922706 for the quarter.

## The main job

The live load is that of all the cluster's cores, except where noted.

| | Quarter | `large` | Throughput ratio (target 3.4) |
| --- | --- | --- | --- |
| Nodes; cores; documents; text | 24; 72; 12.5 million; 84.4 GB | 96; 288; 50 million; 337.7 GB | |
| Bulk load | 597 s, 141 MB/s | 816 s, 414 MB/s | 2.9 |
| Splits and moves, caused by the load | 12 and 28 | 47 and 84 | |
| Scan, to 99.9% | 196 s, 6.0 MB/s a core | 251 s, 4.7 MB/s a core | 3.1 |
| From create to ready | 257 s | 486 s, when I lowered the load to an eighth | |
| Cutover; rollback; second cutover | 98 s; 1.2 s; 87 s | 45 s; 1.2 s; 47 s, at an eighth | |
| **Raw figure, not a rebuild rate** (create to cutover; target 12.5) | 3.3 MB/s a core | 2.2, with the gate at the lower load | 2.7 |

| Guard, from the warm-up to the end of the job | Limit | Quarter | `large` |
| --- | --- | --- | --- |
| Violations in the whole run, faults included | 0 | **0** in 4.9 million requests | **0** in 23.7 million |
| Query p99, worst 10 s window; the largest organization's | 150 ms | 2.8 s; 3.4 s | 4.1 s; 4.4 s |
| The same before the build | | 1.8 s; 2.5 s | 2.5 s; 3.0 s |
| Stale, refused or failed: before the build; during it | 0.1% | 10%; 20% | 27%; 34% |
| Edit visible after its acknowledgement, maximum | 5 s | 3.7 s | 12.9 s |
| Revocation p99 in the build | 1 s | 506 ms | 651 ms |
| Revocation p99 in the bulk load | 1 s | 75 ms | 96 ms |
| Rollback | 30 s | 1.2 s | 1.2 s |

Nearly all degraded requests were refusals. Latency includes refused requests, so overload can lower a median. The checker's rule `visibility` found no
violation although the maximum broke the guard. That maximum runs to the end of a repeated probe, so it includes the probes' own latency; the rule asks
whether an answer that began after 5 s lacked the edit. Single replicas did lag by more: up to 11 s on the quarter, and 57 s on `large`.

![Latency and lag through the main job of the quarter](../docs/rebuild.svg)

[The faults of `large`](large-faults.svg) are drawn in the same way. The plots are from `benchmarks/cluster/plot_run.py`. The one above begins at an eighth of the load.

Each machine of `large`, as minimum / mean / maximum. The quarter's means in the first two columns were within 8% in memory and disk use.

| | Bulk load | Scan | Two generations, an eighth of the load |
| --- | --- | --- | --- |
| Idle cores | 0.8 / 1.5 / 1.9 | 0.1 / 0.2 / 0.3 | 0.3 / 0.7 / 1.3 |
| Stolen cores | 0.0 / 0.1 / 0.6 | 0.2 / 0.3 / 0.4 | 0.0 / 0.2 / 1.5 |
| Peak anonymous memory, GB | 1.3 / 1.8 / 2.6 | 1.8 / 2.3 / 2.7 | 1.3 / 2.1 / 3.0 |
| Disk at the end, GB | 8.8 / 10.0 / 11.7 | 12.5 / 14.5 / 16.9 | 13.0 / 14.7 / 17.1 |
| Disk reads, MB/s | 0 / 0 / 2 | 5 / 14 / 28 | 8 / 19 / 38 |
| Disk writes, MB/s | 23 / 28 / 37 | 19 / 23 / 27 | 1 / 2 / 9 |
| Sent, MB/s | 7 / 10 / 14 | 6 / 13 / 27 | 1 / 1 / 1 |

## Queries without a build

One generation, 16 s at each rate, starting seconds after the load. Cells are p50, p99, and the share of all requests that was degraded.

| Share of the specified load | Quarter (5,400 queries a second) | `large` (21,600) |
| --- | --- | --- |
| 1/8 | 23 ms, 197 ms, 0%; a minute later 18 ms, 75 ms | 91 ms, 711 ms, 0% |
| 1/4 | 27 ms, 223 ms, 0% | 360 ms, 2.7 s, 2.6% |
| 1/2 | 77 ms, 518 ms, 0% | 215 ms, 2.8 s, 13% |
| 1 | 157 ms, 1.6 s, 9% | 141 ms, 2.5 s, 27% |

With two generations, `large` refused 0.3 to 13% even at an eighth, with p99 from 1.7 to 3.2 s; its disk reads were ten times higher.

**The full rates** (60,000 queries, 25,000 edits and 3,000 permission changes a second, for 27 s on 288 cores) are missed by far: 63% of the requests were
refused, 11% failed or were dropped by the generators' limit on requests in flight, query p99 was 3.5 s and revocation p99 1.1 s.

## Faults

The generators kept sending to the routers of unreachable machines, as no load balancer would. That accounts for the retries, and probably for most of the tail.

| Fault | Cluster and load | Outcome |
| --- | --- | --- |
| A zone (32 nodes) cut off for 30 s, with a rollback | `large`, an eighth, no build | The rollback took 2.1 s, during the cut. About a third of the requests were refused or retried in each second, and p99 was 1 to 10 s. 7 s after the cut ended, that share was 0.3%. |
| A node destroyed during a build | `large`, the full load | Degraded requests: 41% before, 38% after. Revocation p99 rose from 0.9 to 3.1 s, about the dial timeout to its router. |
| A zone cut off for 25 s in that build | The same | 54% degraded, query p99 7.7 s; back to the earlier level about 4 s after the cut. The build went on, and ended after the traffic had. |
| The node replaced with an empty disk | `large`, no traffic | It had all its replicas within 3 minutes. The gate then matched 49,776,337 documents on 1,695 replicas. |
| All processes killed and the page cache dropped; unsynced writes survived | Quarter, a quarter of the load | Healthy 21 s after the last restart, on a later binary, half of the nodes with a separate pool for merges. |
| Power loss of all machines during a build, restart after 5 s | 24 nodes, 1.5 million documents, half the load; that later binary | From 14 s after the restart, 0.02% of the requests were degraded. The build resumed and passed the gate. **0** violations in 464,000 requests. |

The rollback and the build had separate cuts, because the disks could not hold three generations.

## What broke at scale

None of these is fixed.

1. **A query costs in proportion to its organization.** Searches were 65% of the nodes' CPU on the quarter. The largest organization of `large` spans 49
   partitions and gets 12% of the queries, so a mean query makes 10.3 partition searches, against 3.2. Four times the nodes served about as many queries
   without refusals. Admission held: neither cluster collapsed, and no process crashed.
2. **Catch-up did not end under the full load.** On `large` the last replica finished 100 s after the rest of the scan. The lag then rose to 124 s, fell, and stayed
   between 8 and 17 s for a minute; readiness needs 2 s. It came 2 s after I lowered the load, and I do not know whether it would have otherwise. With three cores, one goroutine runs
   both the rounds of a generation that is not ready and all merges, and the slowest of 96 nodes decides. Three nodes were merging in each of three stack
   samples, but I did not identify the lagging one. A separate pool for merges is the candidate; my comparison of it was lost to item 4.
3. **The gate took 10 s idle, 45 s at an eighth of the load, and about 90 s in overload.** After 50 s on the quarter, 22 of 24 nodes had finished. The one
   that I sampled was prefetching document tables, which two generations no longer leave in the page cache. I wrongly blamed the queue of merges, which
   this binary's gate did not use. Later versions do use it, and have not run at this size.
4. **A dropped generation's disk is freed late.** Its files stay mapped until a garbage collection finds them unreferenced: 30 s to over 2 minutes on six nodes.
   A create 11 s after a drop failed with `insufficient_disk`. On `large` I forced collections through pprof.
5. **A closed-loop loader runs at the pace of the slowest node.** The load fell from 540 to under 300 MB/s while one machine lost half of its cycles and the
   mean machine was 58% idle. Replicas do not move away from a slow node.
6. **`cluster --check` passes before a replaced node has its indexes.** A gate right after it failed `built` on that node, correctly.
7. **The audit and the check are slow:** 196 and 254 s for the quarter, and 143 and 357 s for `large`, whose audit read back 2.0 million documents. A second
   check of the same histories counted 1,803 more of the 33.9 million occasions for `no_lost_write`; I did not find out why.
