# What does a build do to round trips?

## Problem

On 100 machines at half of the load, a build raised the p99 of a plain round trip from 47 to 155 ms, and the query p99 from 315 to 719.
The guess was that copies queue ahead of small messages in the network's tunnel. **That was the smaller cause.** Each machine's samples of 2 s in that build, grouped by what the machine did:

| Round trip p50; p90; p99, ms | Workers under 0.5 cores | 0.5 to 2 | Over 2 |
| --- | --- | --- | --- |
| Sent under 15 MB/s | 5; 18; 54 | 5; 16; 56 | **15; 60; 354** |
| 40 to 80 MB/s | 7; 28; 89 | 10; 40; 240 | 16; 56; 243 |
| Over 120 MB/s | 10; 38; 83 | 12; 44; 318 | 14; 55; 273 |

Cells have 28 to 643 samples, and a round trip also depends on its other machine. Without a build it was 5; 17; 47. Copies alone add 5 ms at their highest rate, and nothing beside busy workers. They [showed later](#copies), once workers yielded.

`SCHED_IDLE` ranks a task only within its scheduling group: a cgroup with the CPU controller, or with `sched_autogroup_enabled` a session. A process of another group, such as a tunnel,
a sidecar proxy or a router in its own service, does not preempt a worker. It waits for the end of the worker's slice, and Linux even prefers that core for it, since it counts as idle.

## Options

Six machines of 8 cores in a ring each sent 6,000 UDP requests a second, of 500 µs each, through the tunnel. Spinning processes under `SCHED_IDLE` stood for workers. Each variant ran twice for 3 s. Cells are ranges over the machines.

| Workers | Cores that they got | p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| None | | 2.3 to 4.2 | 4 to 8 | 20 to 39 |
| Eight | 3.1 | 5.2 to 7.7 | 12 to 16 | 21 to 38 |
| Each pinned to a core | 3.2 | 5.9 to 7.1 | 15 to 20 | 24 to 35 |
| In sessions of their own, with the lowest weight | 3.3 | 7.4 to 9.3 | 15 to 17 | 23 to 28 |
| Touching 30 MB of new memory a second each | 3.0 | 5.6 to 7.9 | 13 to 15 | 21 to 27 |
| Three | 1.9 | 3.9 to 6.0 | 8 to 11 | 12 to 17 |
| `sched_yield` every 500 µs | 3.0 | 3.6 to 6.1 | 9 to 13 | 15 to 23 |
| **Every 100 µs** | 2.8 | 3.0 to 5.3 | 7 to 11 | 13 to 22 |
| The same, with new memory | 2.8 | 3.7 to 5.9 | 9 to 13 | 18 to 38 |

The row for 100 µs also counted a few seconds without workers, which flatters it; in sessions of their own, the same workers gave 3.3 to 5.8, 8 to 11 and 14 to 19. The probe reproduces the median's rise, but **not the p99 of 300 ms.**

## Decision

- An idle-priority worker yields every 150 µs, between documents, blocks and terms. That costs up to a tenth of its cores. The encoding of one frequent term still runs for up to 10 ms, and merges do not yield.
- Each stays pinned to its core unless it gets under a tenth of it.
- A node has a worker on every core while 45% of its cores are free, and fewer down to a quarter of the cores as that share falls toward 10%. With 2.4 free cores of 8 it runs five, and with 1.8 three.
- New files enter the index cache on a quarter of the cores, not half, and sleep while requests wait for a core. That work has the priority of requests, and took 60 ms for a file of 25 MB.

**The first two versions left a core idle by mistake.** They ran two, and then three, workers for each free core, and counted idle and nice time as free. But `sched_setattr` ignores the nice value under `SCHED_IDLE`, so the workers' own time counted as busy.
On 24 machines at the full load, 1.15 and then 0.9 cores stayed idle, whatever a node's load, beside four or five workers. I first blamed the scheduler's placement, and pinned them more. Workers now set their nice value too.

The second run broke the guard even so, with a query p99 of 158 to 200 ms in its worst window, and 176 to 301 for the largest organization. On nodes with over 3.5 s of searches a second, a search ran for 2.6 ms and waited 1.4 for a slot, against 1.8 and 0.4 without a build.
So the rule above keeps that run's number of workers on a typical node, and lowers it on a busy one. Its constants are estimates from those samples.

Pinning has its price: in a second probe, eight pinned and yielding workers got 3.8 cores, at a p50 of 4 to 9 ms and a p90 of 15 to 21. Without workers those were 3 to 9 and 4 to 22, with three of six machines at 4.

On the development machine, neither a time slice of 0.1 ms through `sched_setattr`, nor a sleep of 40 µs after each 500, shortened round trips.

## Copies

In the builds on 24 machines, samples with over 1.5 cores of workers and few copies had round trips of 4; 13; 42 ms, against 4; 11; 48 without a build. Most of those that sent 130 to 200 MB/s had 7; 37; 169, and most above that 11; 75; 321.
The pacer had raised their budgets to 220 to 370 MB/s, since it follows the mean wait.

So the six machines also sent four TCP streams each, to two neighbors, beside pinned workers. The congestion control was BBR.

| Streams | MB/s | p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| None | | 4 to 9 | 15 to 21 | 25 to 82 |
| Unlimited | 152 to 329 | 29 to 45 | 50 to 103 | 75 to 221 |
| At 200 MB/s | 132 to 189 | 15 to 44 | 30 to 77 | 50 to 198 |
| At 130 MB/s | 111 to 128 | 11 to 38 | 25 to 83 | 37 to 230 |
| `SO_SNDBUF` of 512 KiB each | 179 to 258 | 19 to 30 | 37 to 76 | 63 to 147 |
| **256 KiB** | 142 to 225 | 14 to 20 | 27 to 40 | 43 to 69 |
| **128 KiB** | 118 to 180 | 9 to 14 | 24 to 34 | 36 to 76 |
| 256 KiB, at 200 MB/s | 142 to 175 | 12 to 19 | 27 to 61 | 44 to 215 |

Without a bounded buffer, up to 13% of the small messages were lost, and with one none. **The bytes in flight matter, not the rate.** A node's large downloads now share send buffers of 768 KiB, with at least 128 KiB each.
A path whose least round trip exceeds 5 ms keeps the kernel's sizing, since it needs more in flight.
