# What bounds the calls of waiting requests?

## Problem

[With hundreds of routers](many-routers.md), a build or a pause started an overload that never ended. A waiting request caused about 22 messages instead of 1.2.
An independent model-run test of overload found that, as `overload_outlasts_brief_pause`. The budgets below did not suffice: [timers sustained it](bugs/overload_outlasts_brief_pause.md).
Each kind had a limit for one node or one group. A router with five requests a second never has two for the same group, so none of those limits bound.

## Options

| Option | Outcome |
| --- | --- |
| One lookup at a time for each node | Kept, since a failover of many groups then needs few tokens. It still allows 7,200 at once among 300 routers and 24 nodes. |
| A number of concurrent probes for each router | Not built. Four slots at a round trip of 100 ms are 40 calls a second, eight times that router's requests. |
| Back off within each request | At first rejected, since every failover would take longer. [Added later](#a-few-starved-nodes), with a quarter of the time waited. |
| Exempt nodes that answer within 200 ms | Not built. Free calls would keep the round trips just under that. |
| **A token bucket for each router,** with a token for 4 requests and two a second | Chosen. A probe or lookup that is not late is free. That did not suffice [with many silent nodes](bugs/silent_nodes_take_lookup_tokens_of_live_nodes.md). |
| Lower the admission limit whenever all requests take over 500 ms | The tester's prototype. By reading, a slow disk or large puts would also lower it to 2. |
| Halve it only while round trips are late too, and all requests take over 1 s | Built, and removed by the commit "Remove the admission limit for congestion". A slow network looks the same, so `slow_links_lose_leaders` got 429. The runs below show no clear gain, and it refused most requests while the cores stayed full. |

Two parts of the first version were wrong:

- It had one bucket with three levels, the lowest for suspected nodes. In a test, late hedges held the bucket below that level, so no node was probed again. Suspected nodes now have their own bucket.
- It called every round trip of over 50 ms late. Over links of 400 ms nothing was free, and `slow_links_lose_leaders` failed 11 of 16 runs, against 4 of 12 before. Compared with the last eight round trips, it failed 3 of 8.
  Those runs had one core for each cluster. The remaining failures are changes of leaders, as before.

## What remained after the first version

Counters in the routers of `overload_outlasts_brief_pause` showed this at 80% of the cores, in calls a second of all 100 routers. The load was 600 requests a second.

| Calls | Before the pause | In the overload | Remedy |
| --- | --- | --- | --- |
| Writes that a node refused for having no leader | 1 | 260 to 630 | While congested, a further round of retries takes a token. |
| Lease renewals | 85 | 210 to 500 | While congested, a further partition is asked after 1 s instead of 100 ms. |
| Polls and offers of the map | 50 | 180 to 470 | None. A recovery relies on those offers, and they end with the first successful poll. |

The first version served 92% of that load 30 s after the pause. With both remedies, a run at 79% served all of it after about 22 s. Those are single runs, and the machine's speed varied.
The gain of each change by itself was not measured.

## A few starved nodes

I had assumed that an overload makes all nodes late. At 67% of the cores, a build did not: the median query took 15 to 60 ms, and the slowest 30 s. Apparently the busiest nodes got no more CPU time than each of 300 routers.
So no router saw congestion, and its calls to the prompt nodes were free. At a fifth more load, the routers made about 3,000 lookups and probes a second, and 2,000 writes that found no leader, beside 560 new ones.

A call now spaces its lookups and retries by a quarter of its age, and every further round of a write without a known leader takes a token.

## Runs

All are from one virtual machine with 32 cores, of which other work used 20. The benchmark had 12, so it gave **9 to the cluster** and 3 to the load generator.

`overload_outlasts_brief_pause`, with 12 nodes and 100 routers on two cores:

| Version | Utilization before the pause | Requests served 30 s after it |
| --- | --- | --- |
| Before | 80% | 8% |
| The prototype | 63% | All. An earlier step of that run, at 90%, collapsed without a pause. |
| First version | 83%, and already overloaded | **72%.** It recovered, and was overloaded again, while compilers ran on the neighboring cores. |
| First version | 71% | All |
| With the remedies | 79% | All, from about 22 s |
| That admission limit only for requests over 4 s | 76% | All, from about 19 s |
| **Without that limit** | 76%; 74% | All, from about 21 s; 33 s |

Above about 80%, a further tenth of load or a stall of the machine fills the cores within seconds. The routers then starve the nodes, which lose their leaders. That ended each time that the script lowered its load.

`benchmarks/overload_recovery.py`, with 24 nodes, 300 routers and 1.5 million documents. A second is normal with a query p99 of 150 ms, and under 1% of stale, refused or failed requests.

| Version; utilization | Last abnormal second after the pause | After the build | After the rollback | Violations |
| --- | --- | --- | --- | --- |
| Before; 49% | **Still overloaded after 64 s,** with 92% of the queries failing. I ended the run. | | | Not checked |
| First version; 55% | 5 | None | None | 0 |
| Without the admission limit, and with relative round trips; 63% | 7 | None | None | 0 |
| With two buckets; 67% | 10 | None, but **the build was overloaded for all of its 54 s** | **43 and 44,** with a p99 of 2.7 s. The cause is unknown, and the run failed. | 0 |

In the next three runs, the load was fixed and the machine's speed varied, so the script now calibrates it.

| With the spacing by age; utilization | After the pause | After the build | After the rollback | Violations |
| --- | --- | --- | --- | --- |
| 67% | 10 | None; the build took 20 s, with a p99 of up to 6.1 s | None | 0 |
| 67%, and later down to 40% | 4 | None | None | 0 |
| 42% | 4 | None | None | 0 |

The first version's run exited with 1, because the script then counted the first second of the build toward the wait before it.

## The final version

It also makes probes and lookups free [after a prompt round trip](bugs/silent_nodes_take_lookup_tokens_of_live_nodes.md). The project's CI ran on the other cores. No run had a violation.

| `overload_recovery.py`: utilization before the pause; at the end | Last abnormal second after the pause | The build; its worst p99 | After the build | After the rollback | Verdict |
| --- | --- | --- | --- | --- | --- |
| 63%; 70% | 8 | 10 s; 0.5 s | None | 0 | Passed |
| 67%; 77% | 13 | 14 s; 1.5 s | None | 5 to 13, with a p99 of 4.7 s. Then 24, 29, 30 and **34,** with about 0.2 s | **Failed** |
| 66%; 68% | 18 | 23 s; 8.6 s | 9 | 0 and **39,** with at most 254 ms | **Failed** |

Every overload ended. The two failures are single slow seconds, and the last run also had two before the pause. Revocations waited as long as searches, up to 21 s with the workload's retries. The rollbacks took 0.3 to 0.5 s.

On 90f05a63, whose waiting calls space their timers, three runs of three passed at 60 to 70%. The last abnormal second after the pause was 9, 9 and 10, after the build 19, none and none, and after the rollback none, 7 and none.
The builds took 12 to 19 s, with a p99 of up to 1.2 s. `overload_outlasts_brief_pause` passed three times of three.

`bench rebuild --profile wide --documents 1500000 --cores 12` reached its end in three of three runs, with no violation and no stale, refused or failed request. It scaled its load to the 9 cores.
The worst query p99 of 10 s was 135, 147 and 84 ms. A run with two buckets also ended, with 181 ms.

| `overload_outlasts_brief_pause`, three or four clusters at once | Utilization; requests a second | Served 30 s after the pause |
| --- | --- | --- |
| Final | 58%; 750 | All |
| Final | 66%; 900 | All |
| Final | 60%; 900 | **54%** |
| Final | 68%; 900 | **59%** |
| Final | 73%; 750 | **61%** |
| Free calls only while no round trip leads as late; not kept | 72%; 900 | 98% |
| The same | 65%; 900 | **67%** |

So the collapse is smaller, since 8% were served before, but it remains. The machine was faster in these runs, so the same utilization meant up to twice the requests of those that had passed.
I do not know what sustains it. Untested suspects are the free calls, whose samples the timeouts of probes bias toward prompt ones, and the removed admission limit: 2,000 to 4,000 requests were running.
The limit for requests over 4 s had one good run, and was never tried at 900 requests a second or over slow links.
