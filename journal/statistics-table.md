# Where do a large organization's statistics come from?

## Problem

Exact scores need every partition's counts before any partition can score. On 100 machines that round, and the barriers that tied it to the next ones, made a query of the largest
organization 3.8 rounds, 40 calls and 18 barriers. Counting, mostly of dead postings, was 8% of the nodes' CPU time. A router's cache cannot replace the round: on the synthetic corpus,
68% of its first 720 queries had a new term, and each cutover empties it.

## Options

| Option | Verdict |
| --- | --- |
| An exact table, summed by the controller and appended to every partition's log | Rejected. Each refresh needs all partitions and their majorities. Logs can disagree on the current table after a split or a recovery, and 8,000 tables of a 6 TB cluster would pass through one machine. |
| No table: score with the home partition's live counts | Rejected. It still counts dead postings, changes every score at each split and edit, and leaves no place for noise against inference. |
| **A table in the home partition's log, estimated from that partition** | Chosen. It is one row at the home key. No two logs must agree, and apply only stores what a replica has built. |

Requests already carried their statistics to the other partitions and into cursors, so the engine, later pages and `explain` did not change.
The price is that a search must hear from the home partition, or have a copy of its table, before the others can score.

## Which organizations, and when

| Rule | Reason |
| --- | --- |
| From 5,000 documents in the home partition, split or not | That is the sample. Smaller organizations are cheap to count, and their scores stay exact. At 6 TB about a fifth of 40,000 organizations would have tables (an estimate from Zipf's law). |
| One table for each index, not for each generation | A change of the scorer shares the index, and stays instant. |
| The leader builds it; a follower does after 0.5 s | No cutover waits for one machine. The operation names the table that it replaces, so the first of two wins. |
| Replaced at once when the number of documents doubles or halves; otherwise a check every 10 s looks for a tenth | With a table for each tenth of growth, tables took 6% of a bulk load's CPU time. |

## Building it

The builder reads dictionaries and term headers, and no postings. Headers include deleted documents, so each segment counts by its share of live ones.
It takes every *n*-th segment, since a segment holds the texts of one period, and the first ones alone would miss a new product's name.

| `BenchmarkBuildStatisticsTable`: 100,000 synthetic documents, 20 segments, 64,726 terms; one run on a busy machine | Time | Allocated |
| --- | --- | --- |
| One hash map of all terms | 489 ms | 42 MB |
| **256 buckets by hash, each summed within the CPU cache** | 192 ms | 115 MB |

With the map and a sample of 200,000, tables took 1.3 CPU-seconds for each GB of a rebuild, at its very end. The sample is now 100,000 too.

**A wrong guess:** I scaled chunk frequencies by the ratio of documents. Deleted documents can be longer than live ones, so "the" was in 214 of 209 chunks.
The engine tolerates that and the reference did not, so three of eight `chaos` seeds failed (9103, 9104, 9108). Chunks now have their own scale, no estimate exceeds its total, and those seeds pass.

## Relevance

nDCG@10 from `judged_sets.py --table`, with the presets. These sets are far below 5,000 documents, so the floor and the sample cost more than they do in use.

| Statistics | Cranfield, 1,400 documents | XQuAD, 240: English | German | Chinese |
| --- | --- | --- | --- | --- |
| Exact | 0.3863 | 0.9707 | 0.9399 | 0.9613 |
| **Table** | 0.3864 | 0.9688 | 0.9360 | 0.9591 |
| Built before the last 9% were loaded | 0.3895 | 0.9683 | 0.9372 | 0.9575 |
| From a quarter: 350 or 60 documents | 0.3831 | 0.9614 | 0.9233 | 0.9527 |
| A floor of 8 occurrences in place of 4 | 0.3851 | 0.9673 | 0.9314 | 0.9559 |
| Of 16 | 0.3862 | 0.9608 | 0.9267 | 0.9528 |
| Of 32 | 0.3848 | 0.9542 | 0.9046 | 0.9515 |

The table loses at most 0.4%, also when it is outdated. A sample of 350 loses 0.8%, and one of 60 up to 1.8%. No judged set of over 5,000 documents was available.

## Checking estimates

A conformance check once saw tables of about 6,000 documents for an organization of 16,000. Both had been written within a millisecond, at the size of the load's second request, and all nodes were then killed twice.
The searches came before the replacement, which took 3.3 to 3.8 s after the restart in two reproductions. The test had assumed an immediate one, and now waits up to 15 s before its unchanged comparisons.
Those reproductions also showed a defect. Just after a split, the index still counts documents that have moved, and scaling them by the new share of the keys gave up to 1.8 times the true count for 10 s. The share now follows the catalog's count.

A reference cannot recompute a sampled table, so a profiled search reports the values that it used, and the reference scores with them. The checker also requires that all answers agree on each table,
that later pages use the first page's values, and that mean lengths and the median frequent term are within a factor of 1.5 of the true counts. A search that reports no table must equal the exact counts.

## Later change

[Noise](score-noise.md) replaced the floor of 4 occurrences, and a table now has one frequency for each term, which counts documents.
