# The build worker

## Problem

Workers take half of a rebuild's CPU time. The goal was 11 ns a byte on a machine where 0.1.0 takes 20, a ratio of 0.55.
**The result is 0.77 for prose, so the goal is missed.** It is met for CJK text, and nearly for a worker that builds one unit.

## Method

A worker process reads a recorded stream of texts in units of 16 MiB, and writes its files to tmpfs. Times are its user and system time,
start included. The machine (32 vCPUs, AMD EPYC) had a load average of 20 to 170, and one program took from 12.8 to 20.8 ns on the same input.
So versions ran at the same time, and single changes are measured in *units*: user time divided by the time in zstd decompression, which no change
touched, from one `perf record` profile. That ratio repeats within about 5%. The timed versions of each format wrote files with equal checksums.

## Result

ns per byte, median and range of five runs. "Now" includes the change to segment version 3. "Portable" is `GODEBUG=cpu.avx2=off`, the code of arm64.
Nothing uses AVX-512.

| Text, benchmark scheme | MiB | 0.1.0 | Now | Portable | Peak MiB, 0.1.0; now |
| --- | --- | --- | --- | --- | --- |
| Generated prose | 256 | 16.7 (14.6–17.0) | 13.0 (11.4–13.9) | 15.5 (14.5–16.7) | 220; 129 |
| Real text | 256 | 19.1 (17.9–19.3) | 14.7 (13.9–15.6) | 17.4 (16.8–18.5) | 212; 132 |
| Real text, `simple` | 256 | 19.1 (17.7–19.6) | 14.5 (14.1–16.0) | 18.6 (17.7–18.6) | 236; 151 |
| Logs | 64 | 23.7 (16.3–29.9) | 17.0 (13.9–19.9) | 23.3 (19.0–24.1) | 221; 124 |
| CJK | 64 | 46.5 (31.5–62.0) | 24.7 (23.0–28.8) | 29.7 (21.6–34.1) | 260; 122 |
| Tickets of 200 bytes | 64 | 37.2 (32.9–39.0) | 27.6 (25.9–30.6) | 34.2 (28.1–36.7) | 146; 94 |
| Organizations of 7 documents | 64 | 24.1 (17.3–29.3) | 17.9 (17.3–23.3) | 23.3 (23.1–29.3) | 70; 44 |
| One unit of prose | 16 | 29.5 (27.3–36.6) | 17.3 (16.2–25.7) | 23.3 (22.0–30.7) | 118; 70 |

The [presets](presets.md) and documents of 8 MiB, against the commit that added the presets, three runs:

| Text | Before | Now | Peak MiB | Index / text |
| --- | --- | --- | --- | --- |
| Real text, `multilingual` | 18.0 (16.6–19.3) | 14.6 (14.3–16.7) | 231; 148 | 0.485; 0.389 |
| Real text, `english` | 27.9 (27.6–30.8) | 18.0 (17.0–20.3) | 292; 170 | 0.592; 0.492 |
| Real text, `technical` | 34.4 (34.4–36.9) | 22.0 (21.3–22.8) | 299; 187 | 0.661; 0.535 |
| Hex dumps | 95 (78–100) | 104 (89–107) | 383; 242 | 1.58; 0.84 |
| Hex dumps, `simple` | 136 (125–169) | 117 (106–150) | 354; 194 | 1.67; 1.23 |
| Hex dumps, `technical` | 401 (375–447) | 253 (236–295) | 650; 279 | 2.49; 1.83 |
| No separator: `aB` repeated, and random Han | 217 (211–227) | 164 (162–227) | 834; 392 | 2.57; 1.45 |

A whole cluster without traffic (`bench rebuild --profile small --cores 4 --nodes 3 --no-traffic`, 60,000 documents or 600,000 tickets), in MB per
CPU-second from single runs: prose 34.6, logs 29.8, 16,000 organizations 24.8, CJK 15.3 (before the batched lookups below), tickets 12.8 and 8.9.
**CJK and tickets were below half of prose.** For tickets, workers are 51% of the time, of which 8 points are a `pread` for each text, and the gate is 14%.

## Roofline

Shares of one profile of prose, scaled to 13.0 ns. A token is 6 bytes. The floor is an estimate: the instructions of the stage's inner loops at
4 a cycle and 3.5 GHz, with no cache miss and no second thread on the core.

| Stage | ns per byte | Instructions per token | Floor | Bound by |
| --- | --- | --- | --- | --- |
| Decompression | 1.9 | | | A third is building tables for each frame of 7 KB |
| Cutting | 0.4 | 20 | 0.2 | Instructions |
| Probing the piece table, and copying the tokens | 1.8 | 55 | 0.7 | Half is stalls on prefetches into 16 MiB |
| New, long and displaced pieces: 2.2% of all | 1.5 | | | Two dependent cache misses each |
| Counting, sorting and grouping by term | 1.4 | 25 | 0.3 | Cache misses in the counts and the output |
| Frequencies and impacts from positions | 1.8 | 50 | 0.6 | Instructions |
| Position lists, term headers and the dictionary | 1.0 | 30 | 0.4 | Instructions |
| Page faults | 1.2 | | | From 0.2 to 4 between runs: the host backs a page at its first touch |
| Other system time, copies and the runtime | 2.0 | | | |

No stage is above 15%.

## Each change by itself

Units without the change and with it, all others on. Medians of three runs.

| Change | Text | Without | With |
| --- | --- | --- | --- |
| Porter2 without allocation, in place of the Snowball library and its cache | Real | 6.62 | 6.03 |
| One AVX2 kernel for a term's chunk frequencies, with a lane for even and one for odd chunks | Real | 6.70 | 6.03 |
| AVX2 probe of a whole bucket, with prefetch instructions | Real | 6.49 | 6.03 |
| ASCII words skip the tokenizer and the rune tables | Real | 6.24 | 6.03 |
| AVX2 cutting. Its own functions fell from 6.0% of a profile to 2.8%, but the total is within the noise. | Real | 6.07 | 6.03 |
| Occurrences of 4 bytes, and a sort without a table of keys. It saves memory, not time. | Real | 6.09 | 6.03 |
| CJK runs bypass the pipeline | CJK | 20.3 | 9.7 |
| The terms of several CJK runs are looked up at once | CJK | 9.9 | 8.4 |
| A flag in the piece table for a word with only an unstemmed variant | Real, `english` | 8.66 | 7.72 |
| The portable probe tests a bucket's first slot before the others | Real, portable | 7.4 | 7.2 |

`GOGC` 15 in place of 50 lowered the peak from 141 to 121 MiB at an equal time. It is now 20.

## What failed

| Attempt | Result |
| --- | --- |
| Loading the slots of all of a window's missing pieces first | The time moved to the loads: 12.6 against 13.1 ns, and 20.5 against 20.4 for `technical` |
| Windows of 1.5 KiB, so that prefetched buckets stay in the L1 cache | Analysis 2.14 units against 2.07 |
| Interleaving hashing and comparing in groups of 32 | 0.68 units against 0.69 |
| A load factor of 1/2 | 2.10 against 2.07 |
| Grouping in two loops, as 0.1.0 did | Equal to one plain loop, which stays |
| Grouping in assembly with two prefetches | 0.30 units against 0.41: 2% of the worker, too little for another kernel |
| `GOAMD64=v3`; profile-guided optimization | 5.84 against 5.87; 5.84 against 5.93 |
| Growing the tables fourfold and allocating occurrences at once; no huge pages for the first 48 MiB | One unit: 22.7 and 22.9 ns against 20.6 |
| In merges of small segments: decoding short lists inline, and a table from input to output positions | 3 to 10% of a merge in single profiles, under 1% of a serving node. Not kept. |
| No huge pages | 14.2 ns against 12.2 |

I expected segment version 3 to make the builder cheaper, since it only sorts positions. But the writer then derives chunk frequencies from
positions, which took 24% of the worker where counting them in text order had taken about 8%. The kernel won back half of that.
I also expected the start of the process to matter. It is 15 ms. The fixed cost is the vocabulary: 443,000 distinct pieces in 256 MiB of prose.

## Headroom

Each worker learns the vocabulary by itself, which was 9% of a cluster's time with 12 workers and 152 MB. A table in shared memory would pay it once a node.

## Each preset

CPU time of a new worker process for 256 MiB of English reference text and manuals, from compressed texts to segment files.
Figures are the median and range of at least three runs on a 32-vCPU AMD EPYC virtual machine that other jobs saturated.

| Scheme | ns per byte | Index / text |
| --- | --- | --- |
| The one at the top of this page | 14.7 (13.9–15.6) | 0.36 |
| `simple` | 14.5 (14.1–16.0) | 0.39 |
| `multilingual` | 14.6 (14.3–16.7) | 0.39 |
| `english` | 18.0 (17.0–20.3) | 0.49 |
| `technical` | 22.0 (21.3–22.8) | 0.54 |

Without AVX2, it takes 20 to 30% longer. This measures each scheme on each kind of text:

    go test ./internal/node/replica/generation/builder -run '^$' -bench Worker -benchtime 1x -corpus FILE.ndjson

## Units of 128 MiB

    go test ./internal/node/replica/generation/builder -run '^$' -bench Worker/one-org/benchmark -benchtime 1x -units 4 -unit-mib 128

On 100 machines, workers took 14.5 ns a byte, and over a fifth of that in the kernel. This benchmark, which now reads a store in shuffled order as a build does, took 7.9 to 8.4 on a newer processor.
It also showed why. Such a unit left a worker at 387 to 520 MiB, **above the 384 MiB at which it was stopped,** so each unit of a large partition started a new process.
A virtual machine pays up to 2.7 ns for each byte of memory that its host has yet to back: that was 5.4 of 19.1 ns in one run with `english`, and almost nothing when freed memory was at hand.

| Change | Effect |
| --- | --- |
| An idle-priority worker is kept up to one and a half times its budget. | One cold start for each worker, not for each unit |
| The segment is assembled in the spent buffer of positions. | 445 to 397 MiB; 520 to 479 with `english` |
| A partition is cut into 64 units, not 32, and large units are due earlier also beside small ones. | Units of 128 MiB only from 8 GiB on. With 16, for cheaper searches, the last units on 24 machines ran for 5 s after all others. |
| A unit's texts are located by ordinal, and its documents attached in the order of their timestamps. | The two lookups by hash were 3.6% of the nodes' samples in that build. Not measured alone. |

**Half of the worker's time is out of reach.** Of its 7.6 ns, zstd takes 1.6, analysis 1.9, inversion 0.8, and postings 1.8. The largest function takes 0.9, at 20 cycles a token.
An AVX-512 form of it needs four gathers for 16 positions, which I estimate at no less on these processors; it was not built then. [A later one](worker-kernels.md) needs no gather.
Units of 512 MiB would make short queries a fifth cheaper, but need 1.7 GB for each worker, and 10 to 20 s on a busy machine. Merges that queries repay make such segments instead.

### The limit on 100 machines

Estimates from that run, in ns for each byte of text. With 2.5 free cores on each machine, 28 s allow 20.7.

| Part | In that run | Expected now | Follows |
| --- | --- | --- | --- |
| Workers | 19.7, indexing each text 1.47 times | 12 to 13 | The text |
| First touch of the index cache on three replicas | 3 | 3 | The index |
| Sending, receiving and writing, in the nodes | 2.3 | 3 | The index |
| The same in the kernel and the tunnel | 3.4 | 4 | The index |
| Plans, attaching and the gate's summary | 1.5 | 1 | The documents |

So about 23 ns remain, or 31 s with 2.5 free cores and no tail. Each 0.01 of the index's size over the text's costs 0.3 ns.
Receiving straight into the index cache, and writing from there with `O_DIRECT`, would save an estimated 1.4 ns.

On 24 machines at the full load, with the first two changes and [remote workers](remote-workers.md), two builds of 84 GB took 47 and 44 s, and their gates 2.7 and 1.4 s. In the second, each text was indexed 1.03 times, at about 13 ns a byte.
Readers added 24% to the copies. The last machine took 1.25 and 1.08 times as long as the median one.

On one machine, `bench rebuild --profile standard --documents 750000 --warm-up 5s --serve 2s` shows **no gain.** 1add6cef made 19.6, 32.6 and 35.2 MB/s per core, and d3934be1, alternating with it, 17.7, 35.6 and 22.9.
The three slow runs wrote under 800 MB/s and left 2 to 7 cores idle. In the others, workers took 14 ns a byte in either version.
