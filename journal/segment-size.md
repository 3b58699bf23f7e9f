# Segment size, batches of edits, and the gate's time

Benchmarks ran once each on a 32-core virtual machine with a load average of 60 to 120. Figures of `medium` are from nine machines of eight cores, one
run for each version, with different seeds and other changes between the versions.

## Segment size

The guess was that segments of 64 to 256 MiB of text would make queries much cheaper. It was wrong. With warm caches, 25 segments and 7 were
searched equally fast. `BenchmarkSegmentSize` therefore evicts the caches before each query. One organization of 400 MB, CPU time:

| Text for each segment | Build, ns a byte | `or`, µs | `and`, µs | Phrase, µs |
| --- | --- | --- | --- | --- |
| 16 MiB | 8.1 | 539 | 479 | 711 |
| **32 MiB** | 8.7 | 458 | 415 | 668 |
| 64 MiB | 11.1 | 465 | 379 | 638 |
| 128 MiB | 12.8 | 454 | 407 | 659 |

Only organizations in partitions of 256 MiB or more get the larger pieces. Small organizations still share units of 16 MiB, which run last.
At this size a unit takes under a second, so units that shrink toward the end were not built.

The merges after a cutover came from the rule that merged any 48 segments of a tier. Tiers now end at 4 MiB, and above that only queries make a merge due.
The table puts a term at under 2 µs for each further segment, so a lookup now pays for 64 bytes of merging, not 128. Merges above 32 MiB run one at a time,
at idle priority, and not during a build. In the 12 s after a cutover, `medium` showed about 0.1 core of low-priority workers on each node.

## Edits

An edit waits until a query of its organization arrives at that replica, for at most 10 s. The query runs the round on its own goroutine.
Through the scheduler's queue, a busy node would have answered stale. `BenchmarkEditBatch`, edits for each CPU-second with their merges, all three at the same time:

| Merge policy | 1 edit for each segment | 2 | 16 |
| --- | --- | --- | --- |
| 8 segments a tier, from 32 KiB | 2,973 | 3,697 | 8,037 |
| **16 a tier, from 32 KiB** | 3,864 | 4,520 | 10,608 |
| 16 a tier, from 128 KiB | 2,774 | 3,767 | 9,540 |

In the last row, the merge of 16 single documents stays in the first tier, and is merged again there.
On one node of `medium` with two generations, in cores:

| | Rounds | Merges in the node | Together |
| --- | --- | --- | --- |
| Before | 0.31 | 0.26 | 0.56 |
| After | 0.23 | 0.16 | 0.38 |

The target was half. Each replica gets about as many queries as edits, so the active generation's batches hold one or two, and most of what remains is theirs.
The read of the text was a twentieth of the cost, so it is not passed on from apply.

## The gate

It took 3.5 to 4.7 s on `medium`, for 1.7 CPU-seconds on a node that had about two idle cores. Its loops slept 2 ms for each waiting goroutine, and requests
arrive in bursts. They now sleep in steps of 1 ms while any goroutine waits. The first cutover then took 1.7 s; the second, 1.7 to 2.0 s before, took 2.0 s.
A node's audits take 0.7 to 1.5 s.

| Further option | Verdict |
| --- | --- |
| Comparing 64 documents of an index at a time, to overlap cache misses | No gain in `BenchmarkAudit`: 653 and 668 ns a document. Removed. |
| Digests that the store updates on apply, in place of its scan, which is 70% | Not built. They would not notice a row that the store has lost. |
| Larger blocks in the store; loading them is 30% | Not built. Every edit would decompress more. |

## Floods of large documents

A lag limit for each organization does not bound the queue of many. 64 hex dumps of 8 MiB, from 32 clients, on six cores; the longest time to become visible:

| Admission | Seconds |
| --- | --- |
| None for the node | 11.0 |
| Refuse while 4 MiB a core would start before the record | 8.9: the task of a second generation was not counted, and was overtaken |
| The same for all generations | 2.1, but one of eight clients in a smaller flood was refused 30 times in a row |
| **And wait up to 2 s before refusing** | 0.9 |

A node with its workers peaked at 1.5 to 1.8 GiB in these runs.

## A restart

A node was killed right after a load of 360 MB into 150 organizations, before its heap segments were due to be written. It had recovered 1.7 s after
its start, for 6.4 CPU-seconds on six cores. The limit on heap segments stays.
