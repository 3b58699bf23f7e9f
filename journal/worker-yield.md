# What does a build do to round trips?

## Problem

On 100 machines at half of the load, a build raised the p99 of a plain round trip from 47 to 155 ms, and the query p99 from 315 to 719.
The guess was that copies queue ahead of small messages in the network's tunnel. **It was wrong.** Each machine's samples of 2 s in that build, grouped by what the machine did:

| Round trip p50; p90; p99, ms | Workers under 0.5 cores | 0.5 to 2 | Over 2 |
| --- | --- | --- | --- |
| Sent under 15 MB/s | 5; 18; 54 | 5; 16; 56 | **15; 60; 354** |
| 40 to 80 MB/s | 7; 28; 89 | 10; 40; 240 | 16; 56; 243 |
| Over 120 MB/s | 10; 38; 83 | 12; 44; 318 | 14; 55; 273 |

Cells have 28 to 643 samples, and a round trip also depends on its other machine. Without a build it was 5; 17; 47. Copies alone add 5 ms at their highest rate, and nothing beside busy workers. So their pacer stays as it is.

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
- A worker that gets under 40% of its pinned core is released for a second, and no longer for 0.1 s.
- A node runs two workers for each free core, and one more. Three workers got only 1.9 of 3.1 cores, so fewer would cost throughput. More only take memory, whose first touch costs 2.5 ns a byte, and make a saturated node hold eleven units for 13 s.

A time slice of 0.1 ms for the workers, through `sched_setattr`, changed nothing on the development machine.
