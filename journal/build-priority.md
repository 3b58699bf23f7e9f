# Keeping a build from slowing queries

All figures are from 8-vCPU virtual machines with 3 nodes on 7 cores under the live load, each option
alternating with the others on one cluster. The hosts were noisy: steal time reached 20%, and the same
build varied twofold within minutes. Only differences that repeat in every round mean anything.

## Priority

670 MB. Query p99 without a build was 17.7 ms.

| Where indexing runs | Seconds | Query p99, ms | Revocation p99, ms |
| --- | --- | --- | --- |
| Worker processes at normal priority | 5.1, 4.5, 5.7 | 320, 283, 317 | 149, 66, 92 |
| Worker processes under `SCHED_IDLE` | 6.8, 7.5, 8.0 | 39, 33, 44 | 25, 16, 21 |
| The same, with the pacer | 12.6, 7.3, 7.1 | 57, 36, 37 | 32, 28, 22 |
| Goroutines on half of the cores, every replica for itself | 11.2, 10.4 | 56, 34 | 23, 21 |

`SCHED_IDLE` gives an eighth of the p99 for 40% more time. On a machine without a quota the pacer adds
nothing measurable; it is there for quotas and for disks.

A worker is a separate process, one per core, because idle-priority *threads* would hold the Go
scheduler's processors and stall the garbage collector's pauses. The node reads the texts and pipes
them over; the worker writes the file; the node syncs and verifies it, which also maps its pages, so
the generation is warm at cutover.

## The copy was what searchers noticed

A build that copied nothing left p99 at 18 to 20 ms, so the remaining harm was the copy, which runs in
the node at normal priority. Without a build p99 was 20.2 ms here.

| Copy | Seconds | Query p99, ms | Revocation p99, ms |
| --- | --- | --- | --- |
| Chunks of 1 MB, as fast as possible | 7.1, 7.6, 4.5 | 54, 50, 53 | 35, 34, 31 |
| The same without fsync (to find the cause) | 5.7, 4.5, 5.2 | 52, 58, 36 | 30, 17, 17 |
| One file received at a time | 5.7, 6.7, 4.4 | 33, 65, 26 | 43, 16, 17 |
| **Chunks of 128 KiB, 2 ms apart** | 5.9, 5.6, 5.6 | 32, 29, 32 | 13, 17, 16 |

The first guess was the disk, and it was wrong for queries. The last row was adopted on this one
machine's evidence, which was premature: on two busier machines it was *worse* in five of six rounds
(150 to 258 ms against 48 to 105). The probable cause was gRPC's default buffer pool, which clears a
whole 1 MiB buffer for any message over 32 KiB; the codec now has a class for each power of two. After
that, three machines on heavily loaded hosts could not tell the two apart (76 to 240 ms against 43 to 192),
and two on calmer hosts gave 17 to 62 ms against 18 to 65. Spacing stays because it bounds a copy's
share of a core, but its gain is not established.

## The floor

On a saturated node an idle-priority worker gets about 0.3% of a core. If no worker of the node
finishes a unit within a timeout, that unit runs again at normal priority, on at most half of one
core. The first version timed each unit by itself, which on a merely busy node killed workers that
were making progress, and lost their caches.

## Under a CPU quota

`SCHED_IDLE` does nothing for a quota: the workers spend it, and the kernel stops the whole cgroup.
Here all processes shared a quota of 4 cores on 7 CPUs; 540 MB, the live load of 3 cores.

| Option | Seconds | Query p99, ms | Query p50, ms |
| --- | --- | --- | --- |
| Workers, no pacing (six runs) | 4.6–8.6 | 60–281 | 5–12 |
| Workers, byte rate only | 12.5, 7.9, 5.0 | 142, 148, 68 | 14, 8, 6 |
| **Workers, limited in number** | 9.9, 15.1, 10.2 | 64, 156, 62 | 3.7, 4.6, 3.8 |
| Goroutines on half of the cores (six runs) | 6.5–13.4 | 34–78 | 4–10 |

A byte rate failed: nine workers that run at once exhaust a period's quota early, whatever their
average. Limiting their number (one at first, one more after 3 s without throttling, one fewer on
throttling) restores the median and halves the tail. It does not beat goroutines on the tail here:
three nodes shared the quota, and each keeps at least one worker. With one node per container that floor is lower.

## The pacer's signal

It watches how long requests wait for the log, the barrier and the indexer, never how long they
compute, or one expensive query would stop every build. The first version judged every 50 ms: two slow
waits cut the rate by a quarter. One pause of the host delays all requests in flight, so on noisy
machines it halved the build rate (39 and 22 s against 18.5 and 16.2 s unpaced) with no gain in p99. It
now judges a hundred waits at a time, against the slow share without a build.

## The gate

The first gate built a map of every document of an organization and ran on all partitions at once:
an estimated 5 µs per document, and a query p99 of 643 ms while it ran. It now compares digests of the store and
the catalog, and then the segments' tables with the catalog by ordinal: 1.6 µs per document, 60% of it
the store's scan. On half of the cores it took 1.0 to 1.6 s on `standard`, but together with the merges
that follow a build it took every processor of a node, and p99 reached 517 ms. It then ran on a quarter of
the cores, inside the half that merges use. That gave up the one-second gate to keep the latency guard. [Later](large-fixes.md), large merges left the
node, and the gate became cheaper and got the whole half.
