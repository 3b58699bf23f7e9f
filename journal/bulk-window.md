# Why a bulk load left the cores idle

## Problem

Nine machines loaded 220 MB/s, and so did 24, with 70% of their cores idle. A load costs about 120 ns of CPU time a byte, so 192 cores allow 1.6 GB/s.

## Method

Goroutine dumps, taken each second during a load on one machine, showed where requests waited. Between 45% and 80% of those in nodes waited for the
[write window](../docs/development/load-control.md#nodes), which halves when small requests take over 30 ms. Below 1 MiB a node runs one record at a time, and pauses for up to twice its duration.
**That this also limited the 24 machines is an inference.** Their revocation p99 in an earlier load was 129 ms.

## Two causes

**A load throttled itself.** A router cuts a request by partition, and a part under 128 KiB counted as a small request. It no longer does.
With `bench costs --profile uneven --nodes 6 --routers 6 --cores 6`, the sampled writes that waited for the window fell from 75 of 143 to none. The rate rose only
from 23.1 to 24.6 MB/s (one run each), probably because two of the six machines have a third of a core.

**The window shrank for delays that it did not cause.** With a round trip of 12 ms, a commit takes about 27 ms on an idle cluster. Now each interval that is slow although the node already pauses
raises the limit by 5 ms, to at most 80 ms. The increase halves in 23 s, and ends when small edits queue, since those can cause a delay at any window.

`bench rebuild --profile uneven --no-stalls --nodes 3 --routers 3`, patched to that round trip, with 8 requests in flight, alternating:

| | MB/s | Revocation p99 during the load, ms |
| --- | --- | --- |
| Fixed limit | 11.2; 12.4; 14.3 | 598; 535; 564 |
| Rising limit | 17.0; 17.6; no third run | 562; 516 |

Other tests were using the same cores, which explains the latencies. In a further pair on saturated cores, the rate rose from 9.6 to 20.2 MB/s, and the p99 from 270 to 353 ms.

## What failed

- My first rule required a slow interval at the very smallest window, and added 3 ms. An interval without a small request grows the window by half, so it seldom stayed there. The limit
  rose by only 5 ms, and the rates were 17.6 and 30.1 MB/s without the rule, and 16.3 and 30.2 with it.
- Twice the shortest recent wait, as for the disk, was not built. It would cover a long round trip, but not a short one that varies.

## What is left

| Share of a load's CPU time, 3 nodes and a router | |
| --- | --- |
| Router: zstd and SHA-256; JSON | 10%; 5% |
| Indexing, once for all replicas | 18% |
| Merges, on every replica | 19% |
| Apply | 9% |

Each text is written to the log and to the store, and most segments before and after a merge. Followers could copy merged segments as they copy those of rounds, which would save up to 13%.
A window that only the leader enforces also counts a record for its whole round trip, so a single partition loads slowly over a long link.
