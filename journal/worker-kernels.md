# Vector kernels of the build worker

## Problem

Workers took 12.5 to 14.6 ns a byte on the cluster, over half of a build's CPU time. The aim was 8, a ratio of about 0.6.
**The ratio is 0.86 on one machine, so the aim is missed.** That and the figures below include a decoder that was [then removed](decompression.md); without it, the ratio is about 0.93 (computed). [The worker](worker.md) has the earlier steps.

## Method

    go test ./internal/node/replica/generation/builder -run '^$' -bench Worker/one-org/benchmark -benchtime 2x -units 6 -unit-mib 64

The machine, a 32-vCPU AMD EPYC guest without hardware counters, had a load average of 30 to 180. In alternating runs, one binary took from 5.9 to 8.6 ns.
So both versions ran at the same time **on the same core,** where the ratio repeats within about 0.03. They then share its caches, as a worker and a node do.
The slower version runs alone at the end, which favors it. Real text has 5 units of 64 MiB, and the last four kinds of text have 4 of 16 MiB.

Both versions wrote the same bytes for 3,000 documents each of real text, prose, logs, CJK and tickets, under the benchmark's scheme and every preset, also without AVX-512 and without AVX2.

## Result

ns a byte in each of three runs, of 3f1159f6 and 40137e7c. The scheme is the benchmark's unless one is named.

| Text | Before | After | Resident MiB |
| --- | --- | --- | --- |
| Generated prose | 7.9; 7.8; 7.8 | 6.7; 6.7; 6.8 | 240; 216 |
| The same without AVX-512 | 8.6; 9.0; 9.4 | 8.1; 8.2; 8.7 | 237; 215 |
| The same without AVX2, which is **2% slower** | 14.9; 13.8; 14.8 | 15.2; 14.1; 15.0 | 238; 215 |
| Real text | 10.1; 8.9; 8.0 | 8.7; 7.4; 7.0 | 239; 223 |
| Real text, `simple` | 7.9; 8.7; 9.7 | 6.3; 7.1; 7.9 | 247; 235 |
| Real text, `multilingual` | 9.8; 10.5; 11.0 | 8.6; 9.0; 9.6 | 276; 251 |
| Real text, `english` | 13.0; 13.1; 15.6 | 11.5; 11.1; 13.2 | 342; 320 |
| Real text, `technical` | 25.8; 25.7; 21.7 | 24.0; 24.1; 20.3 | 414; 388 |
| Logs | 11.0; 9.5; 11.0 | 9.8; 8.6; 9.6 | 125; 121 |
| CJK | 14.2; 13.8; 15.0 | 12.3; 11.6; 12.6 | 114; 100 |
| Tickets of 200 bytes | 24.7; 25.6; 24.7 | 22.7; 23.2; 23.2 | 127; 127 |
| Organizations of 7 documents | 14.4; 15.1; 10.6 | 14.1; 14.6; 10.6 | 62; 62 |

## Each change by itself

ns a byte of the changed functions, in single profiles. Those vary by a fifth with the machine's load.

| Change | Without | With |
| --- | --- | --- |
| Frequencies and impacts of 16 positions at a time, with AVX-512 | 1.11 | 0.52 |
| Its vector kernel, with a prefetch of the ranks 48 positions ahead | 0.59 | 0.38 |
| [A decoder for one small zstd block](decompression.md) | 1.70 | 1.16 |
| Both halves of a position list, 16 positions at a time | 0.27 | 0.13 |
| Counting and grouping prefetch the counts, and a position waits in a ring for its cache line | 0.67 | 0.56 |
| `VPCOMPRESSB` merges into a copy. With zero masking, it waits for its destination on AMD's processors. | 0.12 | 0.06 |
| A loop without branches lists the tokens that can have a respelling, with `english` | 0.75 | 0.50 |
| Variants are interleaved by copies of a fixed size, with `english` | 0.36 | 0.24 |
| Postings overwrite the positions of earlier terms | 236 MiB | 215 MiB |
| No collection runs while a worker advises huge pages | 12 collections in 12 ms | 1, not timed |

An earlier estimate had rejected the first kernel for its four gathers. It needs none: a position's values are one row of 16 bytes, and 16 loads and a transposition replace them.

## What failed

| Attempt | Result |
| --- | --- |
| Sorting terms level by level, so that the cache misses of small ties overlap | With `english`, 0.36 in place of the one function's 0.36 |
| Prefetching the stems of a whole window | 0.67 against 0.76, with the prefetches. Not kept. |
| Prefetching the bytes of long keys | 0.16 against 0.21. Not kept. |
| Taking the maximum of a field's densities off the loop's dependency chain | 0.45 against 0.44 |
| Prefetching ranks 176 positions ahead | Within the noise |

I suspected that the host makes loads wait for the addresses of earlier stores. A loop that tests this ran at 3 cycles a pass, so it does not.
But its 7 instructions took over 2 cycles even without that dependency. I take that for a busy second thread on the core, which makes the number of instructions count as much as the latencies.

## What stands in the way

Rounded sums of one profile of generated prose, at 6.9 ns a byte. No function has over 8%.

| Stage | ns a byte | Bound by |
| --- | --- | --- |
| New and long pieces | 1.3 | Some 40 functions, none above 0.2 |
| Decompression | 1.2 | Instructions, and the latency of four Huffman streams |
| Frequencies, impacts, champions and levels | 0.9 | Misses in 4 MB of ranks and passages are about 40% of the kernel. |
| Cutting and probing | 0.8 | Misses in 16 MiB of slots |
| Counting and grouping | 0.65 | A store to another cache line for most tokens |
| The kernel, mostly one `pread` for each text | 0.6 | Misses in the page cache's index and in the text |
| Sorting terms, the dictionary and position lists | 0.5 | Misses for each term |
| Copies and the rest | 0.9 | |

On the cluster, workers also pay for the first touch of their memory and of their files' pages, and for interrupts and switches.
What could still save much is outside the loops. These are estimates for the cluster:

| Option | ns a byte |
| --- | --- |
| Half as many worker processes, so that fewer learn the vocabulary and touch their memory | 1 |
| One vocabulary for a node's 8 workers, in shared memory. A starved or killed worker must not block the others. | 0.9 |
| Segment files that bypass the page cache, if its pages are ones that the host has yet to back | Up to 0.8 |
