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

## A second attempt at the presets

**It gained nothing that a whole worker shows, so neither change was kept.** The command above ran once for each scheme under `perf record -g`, which slows it. CPU-seconds are
from 0.1 s before the plan to 0.5 s after the last text.

| | Benchmark scheme | `technical` |
| --- | --- | --- |
| MB/s per core | 16.6 | 11.1 |
| CPU-seconds that the target allows for everything | 8.6 | 13.7 |
| Workers | 8.1 | 15.1 |
| Of that: new pieces; writing segments; zstd; respellings | 2.2; 2.7; 0.9; 0 | 4.2; 5.8; 1.0; 1.4 |
| Nodes: obtaining, verifying and caching files | 2.3 | 1.5 |
| The rest of the nodes and the router: serving, live indexing, sending files | 9.4 | 12.7 |

Workers ran within 0.1 s of the plan, and with `technical` 0.1 cores were idle. So the fixed costs of a short build are not the gap. The live load alone takes 2.1 of the 6 cores,
which leaves `technical` 8.9 CPU-seconds at its target: its workers would have to take under half of their time. With the benchmark scheme, allocating fresh pages took 1.5 s in the workers
and 1.9 s in the other processes, mostly for the index cache and the page cache.

I expected filters that run for each token. Only the search for respellings and the insertion of variants do, at 3% of a worker or less each. The largest function is the kernel's zeroing of pages, at 7% with `technical`.

    go test ./internal/node/replica/generation/builder -run '^$' -bench Worker/real -benchtime 5x -units 4 -corpus real.ndjson

| Change | Its functions with `english`, samples of about 30,000 | With `technical`, of about 48,000 |
| --- | --- | --- |
| After the first digit of the term sort, blocks of 128 terms are loaded together, sorted, and copied to one buffer for the dictionary | 1,581 to 1,339 | 3,590 to 2,847 |
| A table-driven loop skips the tokens that cannot have a respelling | 996 to 707 | 897 to 769 |

| ns a byte, alternating runs | Without both | With both |
| --- | --- | --- |
| Benchmark scheme | 12.4; 17.2; 15.6 | 14.2; 13.4; 15.2 |
| `english` | 20.4; 21.9; 22.4 | 22.7; 20.9; 23.3 |
| `technical` | 31.1; 35.5; 35.1 | 37.4; 33.5; 38.1 |

The samples are from one profile each, and add up to 2%. All presets wrote the same bytes for 64 MiB. The loop that only loads the terms still took 1,140 samples, so its cache misses overlap less than I assumed.
What remains is structural, and untried: one vocabulary for a node's workers, and files that reach the index cache without a second copy in the page cache.
