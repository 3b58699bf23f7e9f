# Audience order, chunk lists and the phrase filter

Chunk lists were [later derived by searches](large-organizations.md), and are [now deleted](long-queries.md), like the phrase filter. The order by audience remains.

## Problem

A query of a large organization cost about 400 µs for each GB, which at 6 TB is more cores than the cluster has. Most users can read a third of the documents or less, but every list was read whole.
A pasted paragraph decoded a million positions to find their chunks, and a phrase of frequent words sought each position of its rarest one. The targets were an eighth of a47f7d4's time, and twice Lucene's throughput.

Figures are thread CPU time on one core of a shared AMD EPYC guest, at load averages of 60 to 300. Equal code took 300 to 420 µs within half an hour, so compare ratios.
[`benchmarks/engine`](../benchmarks/engine/README.md) has three shapes: *large* is 4.05 GB of a 540 GB organization (`-documents 600000`), *fresh* is 0.69 GB in the 45 segments of a build with helpdesk traffic,
and *small* is 3,000 documents. Only the large one is extended. Each shape's result hash was the same in all runs, old and new. [The design](../docs/development/search.md) and [the format](../docs/development/formats/segment.md#extended-segments) have their own pages.

## Result

Mean µs of a query, in three alternating pairs.

| | a47f7d4 | Now | Ratio |
| --- | --- | --- | --- |
| **Large** | 1,676; 1,678; 1,487 | 417; 399; 399 | **0.25; 0.24; 0.27**, against a target of 0.125 |
| Its first pair: word; `and`; `or` | 436; 1,205; 969 | 125; 343; 271 | |
| Its first pair: phrase; paragraph | 2,698; 32,838 | 721; 6,375 | |
| Fresh | 2,120; 2,016; 1,989 | 1,374; 1,486; 1,646 | 0.65; 0.74; 0.83 |
| Its prefixes | 1,648; 1,596; 1,581 | 989; 1,119; 1,268 | 0.60; 0.70; 0.80 |
| Its sorted lists with a total | 5,635; 5,377; 5,259 | 4,677; 5,111; 5,611 | 0.83; 0.95; **1.07** |
| Small | 176; 194; 175 | 145; 140; 146 | 0.83; 0.72; 0.84 |

Queries per CPU-second over Lucene 10.3's, on real text, with the seeds 11 to 13:

| `or` | `and` | Phrase | Prefix |
| --- | --- | --- | --- |
| **1.03; 0.79; 0.80** | **1.19; 1.28; 1.30** | 3.4; 3.1; 2.9 | 4.1; 3.0; 2.9 |

The warm-up of that benchmark rose from 5 to 16 s for each type, so that the merge policy acts. `or` is measured first, after the least of it. The index ends at 0.61 of the text, about twice Lucene's.

## Each change by itself

| Large shape, two rounds | µs | Index over text |
| --- | --- | --- |
| a47f7d4 | 1,701; 1,613 | 0.36 |
| The block cache, masks by segment, and the evaluator's changes. These were not timed apart. | 989; 1,115 | 0.36 |
| That and the order by audience | 669; 596 | 0.36 |
| That and the extension, without the order | 756; 906 | 0.73 |
| Both | 420; 472 | 0.73 |

In the first round the extension took ordered paragraphs from 15.4 to 6.5 ms, but ordered phrases only from 969 to 736 µs. The phrase filter is about 0.08 of the text, and was not timed apart from the chunk lists.
Extending takes 84 ns a position, or about 13 CPU-seconds a GB, where a plain merge takes 21 ns. Builds write the same sections as before.

These are single runs on real text, with one segment for each organization:

| Change | Measurement | Before | After |
| --- | --- | --- | --- |
| The extension | Documents that `or` evaluates; µs | 59; 105 | 19; 66 |
| Within it, scanning first while there is no threshold | Documents that `or`; `and` evaluates | 31; 18 | 19; 13 |
| A prefix's guesses start 3% below the best score, in place of 10% | µs | 189 | 85 |

## Options

| Option | Outcome |
| --- | --- |
| Positions aligned to chunks, so that a division finds the chunk | Not built. It needs no bytes, but fails for paragraphs as chunks and for removed stop words. |
| Chunk lists in every segment | Not built. A build is limited by the bytes that it writes. |
| Extending once all queries so far have repaid it | Not built. Every organization would get there in the end. |
| **Extending once the queries of 2 minutes repay it** | Chosen. By estimate, that takes 150 to 400 queries a second on one replica. At full size it would cover a fifth to a third of the text, for a generation of 0.43 to 0.48. No cluster run has confirmed that. |
| Tables of dead counts by term | Not built. An extended segment tests its chunk list against a bitmap of dead chunks, which needs no upkeep. Statistics were 7% of the large shape with it. |

## What failed

| Attempt | Result |
| --- | --- |
| My estimate of 2 ms for a paragraph, from 10 GB/s of memory bandwidth | The first version took 12.6 ms. A user's ranges are about 2 KB of each list, so the latency of memory decides. |
| Counting the dead positions of a plain segment in batches, against a bitmap | 907 and 890 µs, against 915 and 870. Both wait for the same three tables. |
| Decoding a phrase's rarest list across neighbouring candidates; also driving by a phrase that lacks the rarest term | 466; 459 µs, against 453 |
| Ten other values of five cost constants | 378 to 397 µs, against 382. Only cheaper champions gained: words fell from 130 to 105. |
| Chunk lists for a prefix's completions | 85 µs with and without |
| Visiting a list's matches in segment order | The order by audience scattered the reads of the catalog: 7.4 ms against a47f7d4's 5.7. They are now visited by ordinal. |
| Giving up on masks if one granted document has moved since the view | 4.5 ms for a user in 10 small groups, against a47f7d4's 1.1. It is now 0.8. |

## What remains

The large shape's profile is flat: adding chunk lists has 13%, probing them and the levels 12%, champions 8%, the phrase filter 6% and prefetching 5%. A paragraph reads an estimated 15 MB,
which would take 1.5 ms at 10 GB/s, and takes 6. Segments above 128 MiB would make the ranges longer, but merges hold their output on the heap.

In an extended segment of real text, parsing is 19% of `or` and `and`, exact scores 27% and building the hits 9%. No bound can save those.

These are single runs on 100,000 documents in 14 plain segments, unless stated:

| Path | a47f7d4 | Now | Its next bottleneck |
| --- | --- | --- | --- |
| Page 1; 10; 100 | 0.58; 0.90; 4.2 ms | 0.29; 0.45; 2.8 ms | The hits of all earlier pages are scored again. |
| A list with a total; with two facets | 5.5; 7.4 ms | 4.9; 6.8 ms | The catalog decodes each readable match. It needs columns of attributes. |
| A user in 1,000 of 3,000 groups | 0.97 ms | 1.3 ms with masks, 0.81 without | So a mask of over 32 sets now needs eight times as many candidates. That was not timed again. |
| 16 KiB of nested clauses with prefixes and phrases; of prefixes. 30,000 documents. | Not run | 2.4; 3.7 s | Hundreds of prefixes score nearly every position of the index. |

Dead counts are still a fifth of a plain segment's queries when a delete precedes each.
