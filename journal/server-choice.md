# Which router and which replica get a search?

## Problem

On 24 machines, a few slow ones put 28% of the queries over 150 ms. The Go client rotated over its routers, so a slow router kept its full share. A router chose replicas by requests in flight,
which says little at 30 calls a second for each node. It hedged after a fixed 60 ms, and trusted an overtaken node again after one probe, which a machine that runs a third of the time passes.

The bound is the latency without slow machines. Each request that is sent to a slow one to test it costs one hedge delay more, so those must stay well under 1%.

## Decision

One package, `balance`, serves the client and the routers. It combines latency with requests in flight, as C3 and Prequal do.

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| What is a sample? | Latency over the median of the request's class, at most 8. An overtaken request counts 16. | Plain latency: one pasted paragraph would mark a server as slow. The time outside the node's handler: it misses a slow disk, and a client cannot see it. |
| How is a slow server tested? | Its estimate decays with each turn that it misses, so it gets about 1% of its turns. | Decay by time: the share of such tests would depend on the caller's rate, which differs a hundredfold. Probes: a node that lags in its log answers them quickly. |
| Which of the good servers? | The first, in the caller's order, within 1.5 times the lowest cost | The lowest cost: all routers would choose the same node. |
| That order | The client rotates. Routers sort replicas by a hash of the organization and the node. | A random replica: all three then index each edit singly, and fill three caches. The hash also replaced the rules for sharing calls and for paging nodes. |
| The hedge delay | It settles where 1% of the requests send a hedge that loses. | A percentile of all latencies: with two slow machines of 12, the stalls are the p95. |

## Each part by itself, simulated

`TestStallingRoutersDoNotSetTheTail` and `TestStallingReplicaDoesNotSetTheTail` run the real client and dispatcher on a fake clock, one request at a time. A slow server stops for 60 of every 90 ms.
Each row is one run with the other parts disabled. The figures include the time to detect the slow servers.

| Mean; p99; p99.9, in ms | 2 of 6 routers are slow; a search takes 7 ms | The preferred of 3 replicas is slow; a call takes 5 ms |
| --- | --- | --- |
| No choice, and a hedge after 60 ms | 15.0; 55; 55 | 15.0; 65; 65 |
| Choice by latency | 7.5; 36; 62 | 6.0; 65; 65 |
| The adaptive hedge delay | 15.0; 55; 55 | 8.2; 12; 12 |
| **Both** | 7.0; 7; 15 | 5.0; 5; 10 |
| Both, and earlier hedges on a slow server | 7.0; 7; 15 | 5.0; 5; 10 |

Neither part suffices alone. The last row cannot gain here, because these latencies do not vary, so the usual delay is already near the median. It stays for real traffic, where its gain is not measured.

## The profile `uneven`

Full size with `--warm-up 20s --serve 6s`, on a 32-core AMD EPYC guest that ran nothing else. Three alternating runs with new seeds; no finished run had a violation.

| Worst p99 of a 10 s window, ms | All organizations | The largest |
| --- | --- | --- |
| 14e98b79: this choice and two rounds, with barriers through the leader | Stopped after 240 s; 259; 419 | Stopped; 418; 598 |
| d209b3fa: with [majority barriers](majority-reads.md), and other changes | **74**; 541; 200 | **120**; 743; 463 |

Only one run kept every guard, and none met the target of 50 ms. In the run with 541 ms the host stole over 3 cores. Both bad runs of d209b3fa waited on both slow machines and on one further voter,
so probably both slow machines held replicas of the same partitions. The third replica is then slow too, and has many requests waiting in barriers, so routers moved reads to the stalling ones.

Nodes now report their own lateness, which multiplies their cost by 16, and their load omits the requests in barriers. **That change has only a unit test:** its one comparison, with 2 of 3 machines slow, had a
p99 of 2.6 s before and 3.4 s after, while the host stole three times the CPU time that the cluster used. [Probes](stalling-machines.md) later replaced that report.

## What failed

- **Reduced runs of `uneven` on a shared virtual machine.** Its host stole more CPU time than the cluster used. With 6 machines, the worst p99 was 928 ms before, 835 with the client's
  choice, 974 with the routers' choice too, and 641 with [two rounds](two-rounds.md). With 12 it was 2,123, 431, 3,103 and 1,317, in step with the lateness of the delay proxies. These single runs decide nothing.
- **A budget of one hedge in 10.** On that machine a query took 5.3 messages in one run and 6.8 in a more disturbed one. When every server stalls at random, hedges only add load. It is now one in 20.

A canceled HTTP/1.1 request closes its connection. Accepting connections took 2.4% of a router's CPU time in one profile there.

Routers now choose replicas [by load and round trips](load-spreading.md). The rules above remain for the client, which measures round trips in the same way.
