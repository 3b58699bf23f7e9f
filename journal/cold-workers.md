# Short builds and cold workers

## Problem

Real text (342 MB) rebuilt at 6 to 8 MB/s per core on 24 cores, against a target of 40. A node started one worker for each 64 MiB of its share, so 6 workers had 24 cores.
On 6 cores no core was idle until the last tenth of the build. There the time was CPU time, in ns for each byte of text (one profile each; 40 MB/s is 25 ns):

| Part | Real text, 2.1 s | 1 GB of generated prose, 4.8 s |
| --- | --- | --- |
| Workers | 19.9 | 15.0 |
| Of that: pieces that the probe misses; writing the segment; zstd | 6.2; 6.2; 2.4 | 2.8; 5.6; 2.3 |
| Nodes: loading the index cache; sending and receiving | 2.2; 1.5 | 2.1; 1.6 |
| Other work of nodes and the router, mostly serving | 10.9 | 8.8 |
| Zeroing fresh pages, in all the above | 3.3 | 2.8 |

    genswitch bench rebuild --profile standard --cores 6 --nodes 3 --routers 1 --warm-up 4s --serve 1s --corpus real.ndjson

The machine, a 32-vCPU AMD EPYC guest, was busy with other jobs, and the same code varied by half. A *unit* is therefore a worker's user time divided by its time in zstd, which no change touched.

## Result

**The targets are missed.** No run had a violation.

| MB/s per core | Without these changes | With them | Target |
| --- | --- | --- | --- |
| Real text on 6 cores, alternating | 22.6; 20.9; 22.9 | 19.1; 24.2; 27.5 | 40 |
| Seconds until ready in those runs | 2.43; 2.62; 2.38 | 2.22; 2.27; 2.01 | |
| Real text on 12 cores, one run | 14.1 | 19.2 | 40 |
| `english`; `technical`, with respellings, on 6 cores, one run each | | 14.7; 9.9 | 35; 25 |

The run with 19.1 took 0.76 s for its gate and cutover, with 220 MB unsynced; the others took 0.06 to 0.11 s. The cause is not established.
Without traffic, one pair of runs made 35.7 MB per CPU-second against OpenSearch's 5.1. That is below OpenSearch's earlier 7.4 to 10.2, so the ratio of 7 is probably too high.

## Each change by itself

Single profiles, which repeat within about 6%.

| Change | Without | With |
| --- | --- | --- |
| A window's new pieces are learned in stages that prefetch for each other, and plain ASCII words skip the pipeline. Units on prose; on 64 MiB of real text | 4.91; 5.65 to 5.73 | 4.34; 5.16 to 5.45 |
| The probe uses AVX-512, with about 18 instructions for a key in place of 52. The analysis's units on prose | 1.62 | 1.51 |
| It prefetches 128 keys ahead, not 48. Its units | 0.29 | 0.17 to 0.21 |
| The impacts of body fields get their own loop. Its units | 0.16 | 0.11 |
| An untouched allocation of 64 MiB delays a worker's first collections | | Not measured alone |
| One worker for each 16 MiB. Idle cores of 12 | 2.1 | 0.3 |
| But only for the node's share of the machine's cores. MB built of 345, by three nodes on 8 cores | 464; 461; 477 | 361; 359; 353 |
| `rebuild` and the benchmark poll every 20 ms near the end, not every 100 ms | | 40 ms, computed. This shortens the measured time, not the build. |

The alternating runs above precede the longer prefetch, the loop of impacts and the share of cores.
I expected a worker's cold start to be free on an otherwise idle core. But each node of `genswitch up` sees all cores, so 24 workers shared 8, and their overdue units were built twice.

## What failed

| Attempt | Result |
| --- | --- |
| Sorting rows that hold each term's first 24 bytes | Sorting and listing terms went from 0.39 to 0.29 units with `english`, and from 0.77 to 0.73 with `technical`, for 32 more bytes a term |
| Interleaving variants with copies of a fixed size | 0.14 to 0.09 units with `english`, and none with `technical` |
| The stemmer's regions without branches, and a filter on a word's last two letters | No gain |

## Headroom

No function has over a tenth of a worker's time. Each worker still learns the vocabulary alone, at 4.9 ns when it indexes 57 MB.
Respellings raised `english` from 6.1 to 8.1 units, and `technical` from 9.3 to 13.1, mostly through further terms.
