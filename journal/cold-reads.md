# Serving from a small page cache

**Problem.** With memory capped at a sixth of the data, the live load must keep a query p99 of 150 ms. It had 1.3 to 1.8 s.
[The first analysis](rebuild-roofline.md#with-little-memory) blamed serial page faults, which was one cause of three.

All runs are on virtual machines with 8 AMD EPYC vCPUs: 3 nodes and 2 routers on 6 cores, 400,000 documents, 2.7 GB of text and 8.2 to 8.7 GB of files.
That is the `standard` profile's text for each core. Each row is one run unless it says otherwise, and the hosts are shared: the
same build had a worst p99 of 35 ms on one machine and 89 ms on another. No run had a violation.

    sudo benchmarks/memory_cap.sh BINARY rebuild --profile standard --cores 6 --nodes 3 --documents 400000 --warm-up 30s --serve 10s --seed 41

## What the cluster was waiting for

| Measurement | Result |
| --- | --- |
| The disk, random 4 KiB reads a second | 7,500 alone, 8,900 with 4 in flight, 27,700 with 32. With 64 KiB: 4,100, 6,600 and 16,700. |
| The cluster's reads at 225 queries a second | 13,000 to 30,000 a second: the disk's limit |
| `perf record -e major-faults` | 75% in the lookup of terms (the dictionary's block and the start of the postings), 15% in positions, 4% in document IDs |

So concurrency alone could not help much: the number of reads had to fall. A larger read is nearly free, and a further one is not.

## Changes

A node is *paging* once it has 20 major faults in 100 ms, until 30 s have passed without 4 in 100 ms. Otherwise the cost is one
`getrusage` every 100 ms, and nothing below applies.

| Change | Why |
| --- | --- |
| **Affinity.** Searches report that their node is paging. While most replicas of a partition are, every router reads it from the same one. | The three replicas cached the same pages, so the cluster had a third of its cache. A majority is required so that one restarted node changes nothing. |
| **Prefetch.** `MADV_WILLNEED` in three rounds over all segments: term indexes and document columns, dictionary blocks, and up to 32 KiB of each term. | The disk gets a queue, and a term's impacts, blocks and usually its positions arrive in one read. |
| **Concurrency.** Four times the `GOMAXPROCS` and the search slots. | A fault holds its scheduler thread. A node had 2 or 3 threads and as many slots, so a few cold searches stalled Raft and every other query. |
| **Pacing.** The build's pacer sees the whole duration of a search. | A build reads each text with one operation, about 12,000 a second, and the pacer saw only barriers. |

Query p99 in the worst 10 s, in milliseconds. *Half load* is `--organizations 40 --traffic-cores 3`, as in the first analysis.

| Build | Half load, machine A | Full load, machine A | Full load, machine B |
| --- | --- | --- | --- |
| No change | | | 2,193, with 18% refused |
| Without prefetch and pacing | 1,417 | | |
| Without concurrency and pacing | 1,950, with 2.8% refused | | |
| Without affinity and pacing | | | 936 |
| Without pacing | 67 | 381; 519 | 65; 115 |
| The same with 8 KiB for each term | | 213 | |
| **All four** | | 89; 312 | 35 |
| All four, and hedges after 250 ms in place of 60. Dropped. | | 696 | |

Each of the first three changes is needed. Affinity alone halves the disk's reads, from 23,000–26,000 a second to 13,000–16,000. The gain of pacing, and the difference
between 8 and 32 KiB, are within the noise. Machine A had more steal time. **It missed the limit in two of the three runs with all four changes**: once in
the build, and once, with the later hedges, in the 10 s after the cutover, when the whole new generation is cold. Its p99 before the build was 33 to 55 ms, and it refused nothing.

## Result

Commit 071c85e on machine B, full load, seeds 9401 to 9403; and seed 9401 without a cap.

| Figure | Capped at 1.4 GB | No cap |
| --- | --- | --- |
| Query p99 before the build, ms | 27; 26; 25 | 8.5 |
| In the build | 36; 34; 36 | 25 |
| In the worst 10 s | 68; 51; 49 | 27 |
| The same for the largest organization | 92; 80; 119 | 42 |
| Stale, refused or failed | 0 | 0 |
| Create to cutover, seconds | 35; 35; 27 | 19 |

The disk still runs near its limit during a build, so the margin depends on it. The full `standard` profile, on 24 cores, was not run with a cap.

## The cap

The first script fixed the limit after the load, at the anonymous memory of that moment, a sixth of the files and 300 MB. The load's idle workers
then exit and leave their 1.1 GB to the cache, so it was up to a quarter of the data between builds. The script now follows the anonymous memory
twice a second, and the page cache stayed at 1.1 to 1.4 GB. Under the first script and half load, the old code had 1,848 ms, and the first three
changes 56 and 283 ms. The memory of build workers no longer comes out of the cache, as it would on a real machine.

## Not done

- **Units in the order of the text files.** A unit is a range of document hashes, so its texts are scattered. Units cut by time would be read in a
  few large operations, but would make every unit seek through the whole organization's keys. It was not measured.
- **Prefetching positions and hit texts.** Outside a cutover, the faults that remain are about a tenth of the reads, and ten texts take about 1 ms.
- **Evicting a new generation as it is built.** It held about 200 MB of the cache, and the cutover needs those pages.
- **A failure while paging** was not measured. The replica that takes over has a cold cache.
