# Pasted paragraphs

## Problem

Paragraphs are 2% of the live queries, so they are its p99, and they took half of all ranking time [on 100 machines](full-size-spreading.md). One cost 21 to 33 ms on a partition of 2 GB, and 7.6 only after
a replica had [derived chunk lists](large-organizations.md) from about 1,500 of them, which began again after each cutover.
The target was an exact answer in 3 ms on 2 GB and 8 ms on 8 GB, from a generation's first query, at little cost to a build.

## Decision

A search [sums positions by chunk directly](../docs/development/search.md#long-queries), and only as many lists as its threshold needs. No format changed, so a build pays nothing.
The cache of lists, the searches that [warmed it](warm-generations.md), and the older summer of increments are deleted.

**The target is missed,** by 2.4 times on 2 GB and 3.2 times on 8 GB. The cost is still about linear in the partition, and `english` on synthetic text gains only a third.

## Result

Mean thread CPU ms of [`benchmarks/engine`](../benchmarks/engine/README.md) with `-kind paragraph -queries 16000 -edits-per-query 0.1 -warm-up-queries 1500`, which are about 300 paragraphs after 30 others (8 GB: 144).
*Old* is the parent of 8c0b3ba9 and *new* is 89b64b74, which also has some faster position kernels of the short queries. They ran alternately, or on 8 GB at the same time, on an AMD EPYC guest at a load average of 30 to 50.
Every row had the same hash of hits in old and new.

| Text | Scheme | Old | New | Median p99: old; new |
| --- | --- | --- | --- | --- |
| Synthetic, 2 GB | Benchmark | 27.4; 27.1; 25.1 | **7.3; 7.5; 7.3** | 106; 23 |
| | `simple` | 6.8; 6.6; 7.7 | 4.2; 4.8; 4.5 | 17; 11 |
| | `english` | 36.6; 40.9; 43.4 | 27.5; 26.0; 23.7 | 198; 93 |
| 8 GB | Benchmark | 80.5; 79.6; 95.2 | **26.8; 25.6; 25.6** | 453; 80 |
| 1 GB | `technical` | 19.0; 22.4; 19.2 | 6.8; 7.1; 6.8 | 128; 16 |
| 0.02 GB, not alternating | Benchmark | 2.1; 1.9; 2.0 | 1.3; 1.5; 1.5 | |
| Real, 0.34 GB | Benchmark | 5.5; 4.6; 5.2 | 1.9; 2.4; 2.4 | 14; 5 |
| | `simple` | 3.2; 2.6; 3.1 | 1.4; 1.9; 1.4 | 9; 4 |
| | `english` | 3.8; 3.8; 3.5 | 3.5; 2.6; 2.6 | 9; 8 |
| | `technical` | 6.9; 7.7; 7.7 | 4.2; 3.2; 2.7 | 20; 6 |

The old engine was deriving lists in these runs, as after a cutover. Once it had them all, it took 7.6 ms on 2 GB and 29 under `english`, in earlier runs. So a replica that has long been busy gains
little time, and only the memory: 0.01 GB of tables in place of 0.64 GB of lists.

These are single runs:

- The first query of a replica derives its tables: 14 ms a GB with the benchmark's scheme, and 58 under `english` (`BenchmarkChunkTable`).
- With an index cache of a fifth of the text, a paragraph takes 17.6 ms against 39.5, with about 740 disk reads in both.
- Documents whose ACL has changed lie outside their audience's range. With 0.3%, 2% and 10% of them (`-reassigned-share`), a paragraph costs 6%, 34% and 55% more.
- A pasted text of 16 KiB with a total, on 30,000 documents, takes 100 ms against 388.
- On 24 machines at the full load, the first version took 8% of the nodes' CPU time under `simple`, and 10% in a build beside the benchmark's scheme. The old windows had taken 29% on 100 machines.

## The limit

A paragraph has about 35 terms, and its user reads 36% of the documents on average, or 800,000 chunks of 2 GB. The threshold is about 22. The 22 or so terms with levels are in almost every long document, where their
best chunks sum to an estimated 18, but a chunk that is a hit gets far less from them. So a bound by document rules out few chunks, and the terms in up to a quarter of all chunks must be read.

| For one paragraph on 2 GB | From a threshold of 0 | From the true threshold |
| --- | --- | --- |
| Positions decoded; summed | 1,180,000; 340,000 | 980,000; 330,000 |
| Chunks in which the other terms are counted; those counts | 1,700; 5,600 | 1,300; 4,100 |
| Documents evaluated | 81 | 14 |

That is about 1.6 MB of positions, 1.4 MB of levels and 4.2 MB of chunk tables, or **0.7 ms at 10 GB/s.** Instructions decide instead: summing a position takes about 45 of them and 3.5 ns, and prefetching all lists gained only 2%.

| Share of the time, before the AVX-512 kernels for levels and marks | Benchmark scheme | `simple` |
| --- | --- | --- |
| Locating, weighing and adding positions | 24% | 23% |
| Decoding them, with the evaluator's | 14% | 16% |
| Marking and selecting chunks | 14% | 3% |
| Titles and levels | 14% | 17% |
| Counting terms in marked chunks | 8% | 6% |
| The evaluator, with its decoding | 10% | 21% |
| Parsing, dictionaries and filters | 9% | 14% |

The true threshold saves only 13%. Under `english` a chunk has 40 tokens, and a document's best chunk for a term is usually a very short one. So levels are looser still, and 3.4 million positions are summed. Removing its boosts gains about a tenth.

## Each change by itself

Variants ran in one process, on the same queries in a rotating order, which repeats to about 1%. Runs in separate processes differed by up to 50%, so the first two rows are rough.

| Change | Benchmark scheme, 2 GB | `english` |
| --- | --- | --- |
| Summing the cheapest lists whole, and counting the others in marked chunks | 30 to 16 ms | 45 to 54 ms, **slower** |
| With that: summing only in marked chunks, three loops for locating, evaluation after each window, and an early list of a filter's candidates. These were not timed apart. | 16 to 8 ms; 1,480,000 to 340,000 summed positions | 54 to 37 ms |
| Selecting positions by a permutation of two registers, in place of a gather | −5% | −4% |
| Selecting runs of consecutive chunks | −4% | −8% |
| Prefetching the table's rows; the levels | −3%; −1% | −3%; +2% |
| AVX-512 for adding levels; for marking | −3%; −2% | |
| Listing a filter's candidates after the first seeds | −6% | |
| Joining runs that are up to 128 documents apart: with 0.3%; 2% of the documents reassigned | 0%; −4% | |
| The same scanner for the rare terms of short queries, which deleted 300 lines | −1% of short queries | −1%; +1% on real text |

## Options that were not chosen

| Option | Outcome |
| --- | --- |
| Storing 2 bits for each chunk of the 250 or so terms with levels | Not built. It adds 0.07 of the text, and each 0.01 costs a rebuild about 0.28 ns a byte of its 24. From the profile, it would save about a third (an estimate). Under `english` it would add 0.3 of the text. |
| Levels for each 512 positions, in place of each document | Not built. It adds about 0.025 of the text, for an estimated fifth, and nothing under `simple`. |
| Deriving the lists of only those terms | Not built. It has the same gain as storing them, and again a slow period after each cutover. |
| An approximate search that scales the bounds of the terms that are not summed | Measured below. **Not offered:** on real text it saves under a tenth at a recall that users would accept. |

| Time against the exact search; recall@10 | Bounds × 0.6 | × 0.4 | × 0.2 |
| --- | --- | --- | --- |
| Synthetic, benchmark scheme | 0.79; 0.96 | 0.70; 0.82 | 0.66; 0.64 |
| Synthetic, `english` | 0.75; 1.00 | 0.56; 0.94 | 0.34; 0.67 |
| Real, benchmark scheme | 0.92; 0.99 | 0.86; 0.94 | 0.82; 0.85 |
| Real, `english` | 0.99; 0.98 | 0.94; 0.94 | 0.88; 0.89 |

Even the last column would not reach the target, because the rare terms, the titles and the evaluator remain. The real text has only 0.34 GB, and a larger one may gain more.

## What failed

| Attempt | Result |
| --- | --- |
| My estimate of 3.5 ms, from 630,000 positions at 2 ns | The first version summed 1,480,000 at 5 ns. Paragraphs have more terms of middle frequency than a Zipf law suggested. |
| Locating a position in one loop | 3 ns, even in the cache, against about 2 in three loops |
| Seeds from sums that include the levels | They were all chunks of a few long documents, and did not fill the page. |
| Counting the other terms in the seeds; evaluating only once a page of documents is pending | 2% and 4% slower |
| Windows of 8,192 to 65,536 chunks, and 14 other settings of the constants | Within 7%, and most within 2% |
| Runs in units of 16 documents, in place of 64 | 2% faster at best |
| Measuring on one core | The catalog's grant lists were not built within the run, probably because that work yields its core. So no query had a mask, and all cost 2.3 times as much. |

## Next steps

- Larger segments lower the fixed cost of each term and segment, and a threshold from the router saves up to 13%.
- On small organizations the evaluator has a third of the time. It reads all positions of a document, although only its marked chunks can be the best.
- A reassigned document costs a seek in every list. A merge that restores the order by audience would remove that, and runs could be listed again from the marked chunks.
