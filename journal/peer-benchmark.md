# Measuring OpenSearch fairly

**Problem.** A comparison means something only if both sides get the same load and the peer is configured well. Figures below are
single runs. "Idle" means an otherwise idle 32-core AMD EPYC machine, on which two to four configurations ran at once on separate cores.

## One load generator

A second generator for OpenSearch would have drifted from the first. Instead a gateway gives OpenSearch genswitch's HTTP API, and
`internal/testing/bench` drives both. The gateway also plays the application's database (memberships, versions, whole documents for an ACL
change), free of charge. Evidence that both sides answer the same questions: 6.93 mean hits against 6.86 to 6.91 through the
clusters, and identical means to three decimals in the engine comparison.

## Settings

| Question | Measured | Choice |
| --- | --- | --- |
| Highlighter | The first configuration, the default unified highlighter, served 8 queries per CPU-second (idle). Thread dumps showed Java's sentence `BreakIterator`. CPU ms a query on a shared machine, with a partly warm JVM: no snippet 3.8, unified with offsets 25.5, plain 14.8, unified by word 6.1 (the snippet is one word), fast vector 5.1, with `phrase_limit` 8 4.7. | Fast vector |
| Collector | `_reindex`, MB per CPU-second (idle): G1 6.2, parallel 6.6 | Parallel |
| Analysis | The same with only the tokenizer, lowercasing and Snowball: 7.0. Lucene alone: 7.6 and 8.0. | Matching chain, with a flag |
| Thread pools | Edits a second (idle): 565 with G1, 4 processors and 6 shards; 753 with the parallel collector, 12 and 12. The three changes were not separated. | The latter, until [the warm-up changed](#warming-up) |
| Replication | Loading 335 MB into three copies (idle): 17.1 s by document without offsets, 9.9 s by segment with them | Segments, except in `writes` |

## Warming up

The first published figures, 564 queries a second on 12 cores and 141 edits on 6, came from JVMs that were still compiling. After 110 s of
rehearsal at 2,000 queries a second, a run on a new index still held only 885, and the C2 compiler used a fifth of the sampled node's CPU time.
The probable causes are that a new index and the full rate of edits deoptimize code, and that one compiler thread among 60 runnable ones gets little
CPU time. Now the measured traffic itself warms the measured index, and the compiler threads run on the load generator's cores.

| Seconds of the measured traffic, about | 20 | 40 | 60 | 80 | 100 | 120 | 140 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `queries`: shard searches a second | 1,560 | 1,943 | 2,155 | 1,904 | 2,076 | 2,148 | 2,010 |
| `writes`: index operations a second, 6 for each edit | 4,731 | 4,255 | 4,029 | 4,458 | 4,255 | 3,872 | 4,256 |

Single runs on 12 of 32 cores, seed 7. The other half of the machine ran another benchmark unless the row says "alone".

| `queries` | At p99 150 ms | Closed loop | Per CPU-second |
| --- | --- | --- | --- |
| The earlier settings, with a rehearsal of 110 s | 885 | 888 | 79 |
| **Warm-up as above, pools for 4 CPUs, no task tracking or backpressure** | 1,746 | 2,465 | 208 |
| With the shard request cache, alone | 1,190 | 2,208 | 189 |
| The same, beside a bulk load of genswitch on the other half | 1,155 | 1,133 | 99 |
| Pools for 6 CPUs, no merges during a refresh, a floor segment of 2 MB | 685 | 1,831 | 157 |

The fourth row is why the final runs have the machine to themselves. The request cache is emptied by each refresh, and the traffic seldom repeats a query of
the same user. `writes` rose from 549 to 774 edits a second with the warm-up, 3 shards in place of 12, pools for 6 CPUs, no merges during
a refresh and a one-word snippet for its probes. These changes were not separated.

Where a warm node's time goes, from Java Flight Recorder's samples and thread dumps:

| Comparison | Threads, share of CPU time | Share of the Java samples |
| --- | --- | --- |
| `queries` | Search 53%, write 17%, network 10%, merge 8%, compiler 5% | Fetching hits 28%, of which highlighting 18; matching 11%; merging 22%; indexing 15% |
| `writes` | Write 71%, network 13%, compiler 8%, refresh 4% | Indexing 66%, of which tokenizing, lowercasing and stemming 24; merging 17% |

Matching is a small part. The gap to genswitch is in snippets, in the general request path, and in analyzing each edit six times.

## Results

An otherwise idle 32-core AMD EPYC machine, 3 nodes on 12 cores, 30,000 synthetic documents, the sides alternating. Each cell lists three runs.

    peers queries peer|genswitch --seed N [--node-flag=--result-cache-mib=0]     # commit 071c85e, seeds 9601 to 9603
    peers writes peer|genswitch --seed N --serve 12s                             # commit 77810d9, seeds 9301 to 9303; the peer with --peer-warm-up 70s --rehearsal 10s

| Figure | genswitch | OpenSearch | Ratio of the medians |
| --- | --- | --- | --- |
| Queries a second at p99 150 ms, result cache on | 12,190; 13,576; 13,395 | | 8.1 |
| The same, result caches off | 13,155; 13,378; 14,786 | 1,734; 1,484; 1,650 | 8.1 |
| Closed loop, caches off | 13,498; 14,044; 14,830 | 2,392; 2,295; 1,942 | 6.1 |
| Queries per CPU-second, edits included | 1,187; 1,223; 1,295 | 205; 192; 166 | 6.4 |
| Durable edits a second | 4,621; 4,650; 4,405 | 812; 900; 872 | 5.3 |
| Bulk load, MB/s | 91; 93; 95 | 13.2; 14.3; 14.4 | 6.5 |

- OpenSearch's own cache gained nothing in the run above, so both cache rows are compared with its runs without one. genswitch's cache gains nothing on this traffic either.
- genswitch's worst rate at p99 150 ms is 4.9 times OpenSearch's best closed-loop rate of any run.
- OpenSearch has seen 100 s of edits and deletes when it is measured, and genswitch 10 s. Its answers therefore have 6.1 hits against 6.4, and its index is more fragmented.
- genswitch refused 0.04 to 0.38% of the saturating edits, which do not count. On commit 071c85e, without the peer, it made 4,454, 4,663 and 4,992 edits a second and 84, 93 and 102 MB/s.

### Engines

Queries per CPU-second, `or` / `and` / phrase; medians of three alternating runs, seeds 9501 to 9503. The engine of commit 071c85e, on a virtual machine
with 8 vCPUs, with the two corpora running at once on 4 each. The target is twice Lucene. A side's runs differ by up to 40%.

    peers query-engine peer|genswitch --seed N --corpus FILE [--plain-analysis]
    peers query-engine peer|genswitch --seed N --documents 1000000 --orgs 1 --mean-bytes 300 --queries 1000 [--plain-analysis]

| Corpus | Analysis | genswitch | Lucene | Ratio |
| --- | --- | --- | --- | --- |
| Real text | Benchmark scheme | 10,630 / 15,459 / 8,358 | 11,765 / 14,354 / 4,310 | 0.9 / 1.1 / 1.9 |
| | Plain, one chunk | 21,772 / 32,295 / 9,486 | 11,628 / 13,393 / 4,082 | 1.9 / 2.4 / 2.3 |
| A million short documents | Benchmark scheme | 1,277 / 2,422 / 706 | 1,271 / 1,556 / 413 | 1.0 / 1.6 / 1.7 |
| | Plain, one chunk | 1,465 / 2,710 / 882 | 1,333 / 2,016 / 392 | 1.1 / 1.3 / 2.3 |

| Range | genswitch | Lucene |
| --- | --- | --- |
| Real text, scheme | 9,936–12,453 / 14,175–16,902 / 7,148–8,801 | 9,709–11,952 / 11,719–16,878 / 3,311–4,662 |
| Real text, plain | 21,451–24,909 / 30,416–33,837 / 8,271–13,466 | 7,905–12,712 / 11,450–14,563 / 3,534–4,348 |
| A million, scheme | 1,260–1,436 / 2,004–2,488 / 701–897 | 1,176–1,515 / 1,435–1,826 / 368–518 |
| A million, plain | 1,156–1,650 / 2,267–3,129 / 855–947 | 897–1,471 / 1,299–2,252 / 366–602 |

The same runs first showed genswitch 3.8 times as fast for `or` on real text, and 3.1 times on a million documents. Lucene had been warmed by 8 threads for 5 s,
which starved its compilers on 4 vCPUs: it made 2,857 `or` queries where it makes 11,765. They need 8 to 28 s beside one thread. That probably explains the outliers of
[earlier comparisons](query-engine.md#against-lucene) too. The warm-up now runs on one thread until the compilers are idle. `index-engine` was not checked for the same defect.

## Rebuilding on a cluster from `genswitch up`

The published ratio to `_reindex` was 6.8, but a cluster from plain `genswitch up` gave 1.3 to 1.8. These runs use the 341 MB of real text, without traffic.
**The 32-core machine was busy** (load average 65 to 140), and a side's runs differ by up to 38%.

    taskset -c 24-31 genswitch up --data-dir data --base-port 0
    genswitch import real.ndjson --allow everyone --data-dir data               # then 22 s, until its segments are written
    genswitch generation create g2 --scheme SCHEME --wait --data-dir data       # the benchmark scheme
    genswitch generation cutover g2 --data-dir data

CPU time is that of all processes, workers included, from the create until 3 s after the cutover. Each run has a new cluster, which makes three copies.
OpenSearch is one node on the same 8 cores, with one copy, 6 shards and slices, the parallel collector and no ACL fields, measured until 3 s after the flush.
Six reindexes of the whole corpus warmed it; its compilers then took at most 1% of a run. The light analyzer is the standard tokenizer, lowercasing and Porter.

| MB per CPU-second, three alternating runs | Runs | Median | Over light | Over matching |
| --- | --- | --- | --- | --- |
| OpenSearch, light analyzer | 9.1; 10.9; 8.4 | 9.1 | | |
| OpenSearch, matching analyzer | 7.9; 6.3; 6.7 | 6.7 | | |
| 0.1.0, 8 cores | 20.4; 19.8; 18.6 | 19.8 | 2.2 | 3.0 |
| 0.1.0, 32 cores | 13.7; 14.6; 15.0 | 14.6 | 1.6 | 2.2 |
| **With the worker limit (bf9fcf5), 8 cores** | 27.8; 34.7; 38.2 | 34.7 | 3.8 | 5.2 |
| **The same, 32 cores** | 40.2; 31.9; 36.5 | 36.5 | 4.0 | 5.5 |

The targets, 60 MB and 6 times, are missed. Both earlier ratios came from 0.1.0's design, under different conditions:

| Change from the row above | genswitch | OpenSearch | Ratio |
| --- | --- | --- | --- |
| As published, from `peers reindex` | 31.9 | 4.7 | 6.8 |
| One JVM warmed on 2 GB of this text, in place of three on 67 MB of synthetic text; no ACL fields; another machine. Not separated. | 31.9 | 6.7 | 4.8 |
| The light analyzer | 31.9 | 9.1 | 3.5 |
| 0.1.0 from `up` on this machine, on 6 cores with `GOMAXPROCS=2`, as the benchmark sets it: 6 workers (24.8; 25.9; 28.6) | 25.9 | 9.1 | 2.8 |
| Without that variable, each node counts all 8 cores as its own: 24 workers | 19.8 | 9.1 | 2.2 |
| 32 cores: 40 to 72 workers | 14.6 | 9.1 | 1.6 |

### Workers in proportion to the text

A new worker costs about 0.3 CPU-seconds: the kernel zeroes its heap, and it analyzes every word once more. A node now runs one worker for each 64 MiB of its share of
the scans, up to its cores. Builds of more than 64 MiB for each core are unchanged. Three rebuilds of one cluster for each row, on 32 cores, with three rows running at once:

| Text for each worker | Units, MiB | Workers | CPU-seconds | Seconds | Load average |
| --- | --- | --- | --- | --- | --- |
| No limit | 1 to 16 | 38 to 50 | 23.1; 22.9; 20.8 | 2.0 to 2.3 | 70 |
| 32 MiB | 1 to 16 | 10 to 12 | 14.4; 10.4; 12.2 | 1.8 to 2.2 | 70 |
| **64 MiB** | 1 to 16 | 6 | 11.1; 9.8; 9.2 | 1.9 to 2.5 | 70 |
| 128 MiB | 1 to 16 | 5 to 6, with those of overdue units | 13.4; 11.4; 10.1 | 5.9 to 8.1 | 130 |
| 64 MiB | 4 | 5 to 6 | 13.8; 11.0; 11.5 | 4.1 to 5.1 | 130 |
| 64 MiB | 8 to 16 | 4 to 6 | 14.3; 10.1; 10.7 | 3.9 to 5.3 | 130 |

- Before the limit, commit 940e037 made 21.8, 18.6 and 19.9 MB per CPU-second on 8 cores, no more than 0.1.0: the fixed costs hid the faster worker.
- Larger units were expected to help, and showed no gain. An idle cluster takes 0.1 cores, which is 6% of a run.
- Each row's first rebuild may include the import's last segments, which are written 10 s after it ends. Hence the 22 s above.
- On an idle machine, a small build probably takes longer with fewer workers. That was not measured.
- What remains is 5.9 to 9.1 s in the workers and 2.4 to 3.3 s in the nodes and routers. Zeroing the workers' pages is still 13% of the profile; no function of the program exceeds 5%.

## Serving 150,000 documents, with equal warm-up

Single runs of bf9fcf5 on the busy machine (load average 90 to 110, and 280 at the end of the peer's `writes`), with the data on tmpfs. Both sides had 100 s of the measured traffic first.
Neither used its 12 cores fully, and other programs ran on them, so only the rows per CPU-second compare the two.

    peers queries peer|genswitch --documents 150000 --seed 9701
    peers writes peer|genswitch --documents 150000 --seed 9702 --serve 12s

| Figure | genswitch | OpenSearch | Ratio |
| --- | --- | --- | --- |
| **Queries per CPU-second, edits included** | 596 | 89 | 6.7 |
| Closed loop, queries a second (busy cores) | 1,825 (3.1) | 850 (9.6) | 2.1 |
| Queries a second at p99 150 ms | 1,516 | 722 | 2.1 |
| Mean hits | 7.15 | 7.17 | |
| **Edits per CPU-second** | 427 | 66 | 6.5 |
| Edits a second (busy cores) | 2,475 (5.8) | 460 (7.0) | 5.4 |
| **Bulk load, MB per CPU-second** | 9.15 | 1.31 | 7.0 |
| Bulk load, MB/s | 56.7 | 13.4 | 4.2 |

genswitch refused 0.2% of the saturating edits. Why it got a third of OpenSearch's CPU time under contention in `queries` was not traced.

## Wrong guesses

- Three JVMs on 4 cores were expected to be a fair small version of `queries`. OpenSearch held 74, 0 and 73 queries a second there, against 448 to 895
  on 12 cores, so those runs were discarded. genswitch held 1,953 to 3,692.
- Postings with offsets were expected to make the default highlighter fast. Finding the matches was never its cost.
- With segment replication, a refresh does not wait for the replicas, and `_reindex` read them: the new index had 44,699 of 49,166
  documents. The final document count caught it. The gateway now waits for the replicas. Its first version waited for ever on an empty
  index, for which OpenSearch lists no replica.
- Warming a JVM with the live load failed: it never caught up with the open-loop arrivals, probably because the request threads
  starved the JIT compilers. The warm-up now uses 16 or 32 closed-loop clients.
- The plain highlighter, tried for indexes without term vectors, made some probe queries fail with `unsupported_operation_exception`.
  Runs with the other highlighters never showed that error, so it was dropped; the cause was not traced.
