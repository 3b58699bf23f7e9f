# Which search runs next on a busy node, and which one is refused?

## Problem

At the full load [on 100 machines](full-size-spreading.md), the largest organization's queries waited 203 ms for a slot, and about 2,000 requests a second were refused.

- **A saturated node left a core idle.** Its threads ran for 5.0 s a second and waited 2.5 s in the kernel's run queue, so all 8 processors of the Go scheduler were taken, beside 1.0 idle cores.
  An organization's seventh and eighth search waited for a poll of the network, and so hardly ran.
- **Refusals ignored the cost.** Paragraphs were 2% of the queries and half of the ranking time. Each refusal also lowered the routers' limit for the whole organization.
- **Ten started paragraphs blocked every short search** of their organization, and fewer did so for 20 ms at a time.

## Decision

| Question | Choice | Rejected |
| --- | --- | --- |
| How does the network get a thread? | `GOMAXPROCS` exceeds the slots. That deleted the surplus slices, the class of long searches and the pause after a stale view. | Threads of low priority for searches: each search would need a wake-up, and could hold a lock of the runtime. Not built. |
| Order within an organization | Arrival plus four times the time used | Least time used first: a burst of equal searches would all end last. |
| Who is refused? | Queries of 128 bytes or more, which are due only at their timeout | A learned cost: a node's mean over all organizations is too low for the one that saturates it. |

On a fake clock at 1.3 times the capacity, with one query of 50 ms in 50, 149 of 20,000 were refused, and no short one (`TestOverloadRefusesOnlyLongQueries`). Shedding the same work regardless of size takes 4,600 refusals.

## Real processes

Three alternating runs on a quiet machine of 32 cores, with `GOMAXPROCS` of 1.5 P + 1. The product has a quarter of P less.

| Measure | Before | After |
| --- | --- | --- |
| `expensive_queries`, other organizations: p50; p99, ms | 17 to 19; 58 to 77 | 5 to 6; 31 to 35 |
| `four_searchers`, the same | 18 to 19; 63 to 73 | 14 to 15; 54 to 63 |
| `hot` with 3 nodes of 4 cores and 3 organizations, 85% busy: p50; p99 | 12.7 to 13.3; 37 to 68 | **14.1 to 15.1;** 49 to 65 |
| At 1.2 times that load | 15 to 19; 49 to 119 | 17 to 18; 56 to 65 |
| The node's cores at 85% | 2.39 to 2.47 | **2.50 to 2.56** |

So on a machine whose kernel leaves no core idle, the spare processors cost about 4% of a busy node's CPU time. These runs did not reach saturation.

One node and its router on three cores of a busy machine did, with 250,000 documents in two organizations. At 1,800 and 2,250 queries a second, 5.5 and 15.6% of the requests were refused before, and 1.4 and 13.0% after, in one run each.
Most of those refusals were the router's. Waiting paragraphs counted as slow requests and lowered its limit, and a paragraph that had waited ran before all short searches. Both are fixed.
On the fake clock the slowest short search then takes under 25 ms. Three pairs of runs on real processes varied too much to show a gain: 0 to 10% were refused at about the capacity.

`uneven` kept its guards in three runs of three at 174000f8, with a warm-up of 12 s and 10 s after each switch. The worst 10 s had a p99 of 86, 37 and 39 ms, and 101, 54 and 50 for the largest organization. Nothing was degraded.

## What stands in the way

In three builds on 24 machines under the full load, at most 0.003% of the requests were degraded. The largest organization's worst p99 was 176 to 301 ms, and that of a plain round trip 80 to 130.
Its slowest 1% waited 12, 32 and 110 ms for a slot, and most of the rest of their time for the network.

A node's threads also waited 3.6 to 3.9 s a second in the kernel's run queue, beside an idle core and 1.2 cores of idle-priority workers. My inference is that those workers make the kernel stop looking for a free core, so a woken thread
waits for the end of a search's time slice. A shorter slice for the node and the router, by `sched_setattr`, is untried, and so is a run on those machines without the spare processors.

## Long queries are the p99

[At full size](full-size-witnesses.md), the slowest 1% of the largest organization's queries waited 50 ms for a slot in a build, and ran for 43. They are paragraphs, which yielded for up to four times their work, while short queries had time to spare.

A throwaway simulation compared policies on 8 nodes of 8 slots. Each query visits all of them. One in 50 takes about 30 ms and the others 1.3, arrivals stall for 10 ms in every 160, and the network adds 30 ms on average.

| Simulated p99; p50 in ms, by the slots' utilization | 75% | 85% | 95% | 115% |
| --- | --- | --- | --- | --- |
| Yield for four times the work | 110; 36 | 126; 38 | 164; 38 | 2% are late; 46 |
| **Yield for as long as the work** | 107; 37 | 119; 40 | 144; 42 | 2%; 56 |
| And start in order, unless a short query has waited 10 ms | 106; 38 | 115; 42 | 131; 46 | 2%; 66 |
| In order of arrival | 105; 39 | 116; 47 | 130; 58 | 97%; 532 |

The second row is built for long queries only, and only for their first 100 ms. Without that limit, an overload delayed short queries beyond the 25 ms of `TestOverloadRefusesOnlyLongQueries`; the third row delays them more still.
On the fake clock at 90%, the median long query then took 55 ms in place of 72, and the short ones' p99 17 in place of 8. **It has not been measured on real processes.**

Fewer slots would give the links' readers a core sooner, but the run's samples leave little to gain. Outside a build, a plain round trip took 4.1 ms from a node with 1 to 2 s of searches a second, and 6.0 from one with 6 to 7.
The p99 was 24 and 30 ms. Garbage collection and Pebble's compactions were each about 1% of a node's CPU time.
