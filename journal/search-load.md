# Search load and build traffic on nine machines

## Question

`medium` broke its latency guard in the build, with a p99 of 300 to 500 ms. One copyset held the two largest organizations, and the budget of copies did not fall although
read barriers took four times as long. How much of the delay is due to placement, to copies, and to workers on every core? Loopback has no queue and no cost, so this needs separate
machines, and nine are the fewest with three copysets.

Read barriers took most of the time, also for 10 s after each drop. So a further question, for two machines without genswitch: which of a build's resources delays the network and the syncs of these machines?

The last question, on nine machines again: does the main job keep its guards once copies follow the waits, and memory is freed slowly?

## The machines

Each of two virtual machines of 8 cores did the same for 6 s, beside a TCP echo and a sync every 10 ms. Cells have the worse machine of one run.

| Meanwhile | Round trip p50; p99, ms | Sync p99, ms |
| --- | --- | --- |
| Nothing, at the start | 4; 7 | 4 |
| Nothing, a minute later | 6; 17 | 12 |
| All cores busy under `SCHED_IDLE` | 4; 11 | 5 |
| Direct writes of 150 MiB/s | 5; 9 | 5 |
| Sending 40 MiB/s | 4; 10 | 5 |
| **Sending 80 MiB/s** | **16; 64** | 4 |
| Deleting 2 GiB of files | 7; 19 | 21 |
| Touching 400 MiB/s of new memory | 7; 21 | 15 |
| **After freeing those 2.4 GiB** | **7; 116** | 10 |

My guesses had been the disk and the deletion. That the stall after freeing comes from returning pages to the host is an inference.

## Three changes

**Placement counts an organization's own size.** A partition's search load was its size times that of its organization's *other* partitions, so 0 for an unsplit one, and any two could share a node.
From 1 GiB of one organization, the square of that size now counts too. In `BenchmarkGrowth`, a model, with the old rule and the new one:

| Nodes; text | Busiest node's searched bytes over the mean | Share of the data that moved |
| --- | --- | --- |
| 9; 20 GB | 2.3; 1.1 | 3%; 32% |
| 24; 84 GB | 2.7; 1.5 | 7%; 10%, or 18% with three zones |
| 100; 333 GB | 2.7; 1.6 | 30%; 64% |

Thresholds of 256 and 512 MiB were no better. Allowing a node no more than the largest partition's load gave 1.3, but moved up to three times as much.

**The budget of copies keeps its baseline.** Copies are bursty. In each gap the node counted as idle and took the delay for the baseline, so the budget stayed at 80 to 200 MB/s.
The baseline now rises with a time constant of 100 s, and the budget fell to 50 to 80 MB/s. Its effect on one machine was not measured.

**Deleted index files are closed at 64 MiB/s** on a node that has searches, memory and disk space. That also delays the return of their disk space, by 16 s for each GiB. [Later](full-size-witnesses.md#the-stall-after-a-drop), only the memory was paced.

## Results

**No run kept the latency guards.** `bench rebuild --profile medium --after-drop 60s --explain-tail`, once each and on different machines, so the changes were not measured one by one:

| | Before | With all three |
| --- | --- | --- |
| Query p99 of each 2 s: in the warm-up, after the first | 66 to 102 ms | 61 to 94 ms |
| In the build | 188 to 509 ms | 145 to 277 ms |
| In the minute after the drop | about 100 to 660 ms | 66 to 158 ms |
| Worst 10 s; for the largest organization | lost | 203; 265 ms |
| Stale or refused | 470 | 9 |
| Build; gate and cutover | 28.1; 1.2 s | 24.5; 0.8 s |
| Cores of nodes and routers with one generation; with two | 25; 27 | 26; 29 |
| Violations | **not known** | 0 in 37.7 million checks |

A signal of mine ended the first run during its check, which then discarded the result. It no longer does.

In the second run the slowest 1% of the queries waited 43% of their time for barriers and confirmations, 39% for the network and HTTP, and 11% for the search.

A third run had only the new placement, and built and dropped six generations in a row, with no violation. The first seconds of each later build include the preceding drop.

| Build, in order | Seconds | Query p99; the largest organization's, ms |
| --- | --- | --- |
| Default | 23 | 264; 358 |
| The baseline is frozen for 2 s after a copy. It had risen before the first one. | 20 | 338; 549 |
| Copies at 40 MiB/s | 28 | 243; 441 |
| Three workers | 20 | 546; 845 |
| Three workers, and 30 MiB/s | 28 | 294; 527 |
| Default | 21 | 479; 703 |

Fewer workers gained nothing. Slower copies halve the p99, but even at 30 MiB/s it stayed near 160 ms.

## What is left

Without a build, the largest organization's p99 is 96 to 131 ms on these machines, so a build may add little. Its search waits for the client's round trip, two or three of the router,
and their barriers. Fewer of those, or a build that copies nothing while requests wait, are the next candidates.
