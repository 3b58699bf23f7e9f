# Searches of large organizations

## Problem

Ranking took about half of the nodes' CPU time at full size, and grew linearly with an organization. The goal was a cost that grows with the square root or less, under the presets too.
A design had to fit partitions of 4 to 16 GB with 3 to 15 replicas, exist right after a cutover, and raise indexing CPU time at most 1.2 times.

## Decision

**A build stores plain segments only. Extended segments are deleted, and the ranked index is not built.** Searches derived chunk lists into a cache instead, [until they summed positions directly](long-queries.md).
No format changed, and extended segments of earlier releases stay readable.

| Design | Index over text | Indexing CPU time | Reads a query* | For | Against |
| --- | --- | --- | --- | --- | --- |
| Plain segments | 0.37 | 1 | 57 | | Paragraphs: 21 ms on 2 GB, and 327 under `english` |
| [Extended segments](extended-segments.md) | 0.73 | Their encoding takes 3.1 times as long | 165 | Paragraphs; a quarter off phrases on 8 GB | No other short query of the live mix gains. Each replica rewrites its index, after the cutover. |
| Ranked index, a prototype | 0.73; 0.45 without phrase lists | 1.49; 1.16 without them | 77† | Short queries are 3 times faster on 8 GB, without boosts | No gain under the presets' boosts. Paragraphs are approximate. Hourly merges of a whole partition. |
| **Plain, with derived chunk lists** | 0.37 | 1 | 56 | Paragraphs of a busy replica cost what they did when extended | A sixteenth of the memory. The first 1,000 or so paragraphs of a replica are slow. |

\* On 2 GB, with an index cache of a fifth of the text. † On 8 GB, with its own lists in memory.

**The growth target is missed.** From 2 to 8 GB the mean grows 2.2 times, and 2.3 to 3.4 times under `english`, against a target of 1.6. `and` and `or` grow 1.6 to 2.2 times, but a fixed and a linear part fit that as well as a square root does.
The mean on 8 GB is not a third of dabfccc8's. With the benchmark's scheme it is higher than with extended segments until the lists are derived.
No design here removes the fan-out, which is linear in the number of partitions.

## Method

[`benchmarks/engine`](../benchmarks/engine/README.md) with 3,000 queries, an edit before every second one, and statistics from a table. *Old* is dabfccc8's engine under the same benchmark, and *new* is c6f2be96.
Times are mean thread CPU µs. In the next table they are medians of three alternating runs on an otherwise idle AMD EPYC guest of 32 cores, with about 17 configurations at once. Equal runs differed by up to 25%.
*New* ran 250 paragraphs first, and *cold* only the 40 of the warm-up. With equal flags, old and new had the same hash of results on 2 and 8 GB, and under `english` on 2 GB.

## Synthetic text

| Scheme, text | Engine | All | Word | `and` | `or` | Phrase | Paragraph |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Benchmark, 0.5 GB | Old, extended | 442 | 289 | 404 | 490 | 355 | 4,126 |
| | New | 619 | 253 | 368 | 499 | 447 | 14,104 |
| 2 GB | Old, plain | 885 | 308 | 533 | 603 | 778 | 20,891 |
| | Old, extended | 717 | 443 | 640 | 720 | 665 | 7,632 |
| | New, cold | 974 | 310 | 511 | 624 | 756 | 26,002 |
| | New | 1,194 | 361 | 613 | 731 | 840 | 33,306 |
| 8 GB | Old, plain | 1,964 | 550 | 1,033 | 1,098 | 2,079 | 49,302 |
| | Old, extended | 1,249 | 596 | 1,100 | 1,044 | 1,604 | 14,994 |
| | That, counting statistics | 1,520 | 705 | 1,384 | 1,327 | 1,903 | 17,232 |
| | New | 2,146 | 517 | 956 | 1,060 | 2,004 | 63,548 |
| | New, segments of 32 MiB, cold | 2,928 | 752 | 1,594 | 1,659 | 2,795 | 77,735 |
| | New, segments of 512 MiB, cold | 1,850 | 425 | 747 | 829 | 1,680 | 57,631 |
| 8 GB, the third hit's score as threshold | Old, extended | 752 | 233 | 630 | 540 | 1,276 | 10,437 |
| | New | 1,062 | 224 | 568 | 586 | 1,359 | 27,274 |
| `english`, 0.5 GB | Old, extended | 1,112 | 301 | 730 | 1,351 | 1,574 | 19,056 |
| | New | 945 | 284 | 775 | 1,428 | 473 | 16,294 |
| 2 GB | Old, plain | 8,001 | 386 | 1,552 | 2,940 | 5,278 | 327,332 |
| | Old, extended | 2,416 | 437 | 1,490 | 2,681 | 5,438 | 34,180 |
| | New, cold | 2,314 | 381 | 1,420 | 2,541 | 952 | 62,513 |
| | New | 1,571 | 354 | 1,322 | 2,258 | 892 | 28,721 |
| 8 GB‡ | New | 5,386 | 594 | 2,769 | 5,041 | 2,417 | 166,151 |
| | New, with the threshold | 4,360 | 277 | 1,590 | 3,008 | 1,714 | 159,460 |
| `technical`, 2 GB | Old, plain | 11,223 | 1,609 | 4,255 | 1,054 | 64,651 | 44,203 |
| | Old, extended | 11,216 | 1,997 | 4,494 | 1,008 | 68,272 | 8,911 |
| | New | 1,128 | 378 | 931 | 1,174 | 1,279 | 16,877 |

‡ The benchmark could not extend these segments, since one exceeded 512 MiB. The chunk cache has 2 GiB, and all lists would need about 2.6 (extrapolated from 2 GB).

Paragraphs are 2% of the queries, and up to 60% of the time. While a replica derives lists they are slower than on plain segments. On 2 GB with the benchmark's scheme, in single runs on a busy machine:

| Earlier paragraphs | 250 | 600 | 1,500 | 4,000 |
| --- | --- | --- | --- | --- |
| Paragraph; all queries | 33,306; 1,194 | 18,375; 851 | 8,623; 588 | 7,634; 589 |
| Cache, GB | | 0.49 | 0.59 | 0.64 |

A replica with 500 queries a second gets there in about 2.5 minutes (extrapolated). That state was not measured on 8 GB.

## Real text

[All 0.34 GB](../benchmarks/realtext/README.md) as one organization. The lowest of three runs on a busy machine, where equal runs differed by up to 2.4 times.

| All; phrase; paragraph | Old, plain | Old, extended | New |
| --- | --- | --- | --- |
| Benchmark scheme | 242; 233; 3,430 | 264; 217; 2,158 | 284; 248; 4,311 |
| `english` | 384; 644; 3,431 | 441; 653; 2,636 | 348; 314; 4,201 |
| `technical` | 1,841; 8,226; 7,971 | 2,167; 9,877; 6,178 | 517; 592; 5,357 |

Extension does not lower the mean here, for 1.5 to 1.8 times the bytes. Derived lists gain little: after 2,000 paragraphs, one takes 3,004 µs under `english`.

**The comparison with Lucene got worse.** `peers query-engine` has 200 organizations of real text, without titles or permissions, and there extension did speed up short queries.
These are medians of three simultaneous pairs on a busy machine. Lucene was not run again.

| Queries per CPU-second | `or` | `and` | Phrase | Prefix | Index, MB |
| --- | --- | --- | --- | --- | --- |
| Old, extended | 16,256 | 23,230 | 18,733 | 16,074 | 206 |
| New | 12,219 | 17,912 | 17,939 | 15,267 | 121 |

## The ranked index

The prototype covers a whole partition with lists of documents in descending order of score: for each title term, each pair of title terms, and each term's best thirty-second.
It has 4 bits for each term and document, and lists of bigrams and trigrams. It proposes candidates by Fagin's threshold algorithm, and plain segments give exact scores.
These are single runs on the idle machine, without edits or paragraphs, with the benchmark's analyzer.

| Mean µs | 0.5 GB | 2 GB | 8 GB | `and`; `or` on 8 GB |
| --- | --- | --- | --- | --- |
| `title_boost` 2 | 228 | 239 | 308 | 414; 431 |
| `title_boost` 1, as in the presets | 237 | 297 | 372 | 453; 823 |
| That, with bounds loosened as by an `adjacency_boost` of 0.2 | 394 | 574 | 1,150 | 1,451; 2,932 |
| The new engine without edits, `title_boost` 2 | | | About 820 | 817; 903 |

On another machine it took 0.78 ms on 109 GB without boosts, and with loosened bounds 1,426 µs on 8 GB against 1,461 for extended segments.
So it needs a bound for adjacency. That takes the bigram lists, which alone exceed the budget for indexing. Its paragraphs have a recall@10 of 0.81 at `title_boost` 1, and exact ones stay linear.
It never ran on real text or with edits. It is worth another look for partitions well above 16 GB under a scheme without boosts.

**A bound for `adjacency_boost`.** Removing the boost shows what a perfect and free bound would gain. Under `english` on 2 GB, `and` falls from 1,573 to 1,317 µs and `or` from 2,506 to 2,060 (medians of three).
Without `exact_word_boost` too, they take 985 and 1,540. A fifth does not pay for bigram lists.

**Driving from grants.** A user with at most 1,024 readable documents gets those probed, and no list is read. An end user with five tickets takes 77 µs on 0.5 GB and 115 on 2 GB, against 261 and 462 with masks alone (medians of three).
The engine had this already.

## What changed

| Change | Effect alone |
| --- | --- |
| A word's other spellings count as required, in a segment that has only one of them | Phrases under `english`, 2 GB: 5,242 to about 1,000 µs. With the next row, `technical` on real text: 2,643 to 970. |
| Boosts are decided before a document is weighed | `and` 1,434 to 1,357, and `or` 2,580 to 2,282 |
| An identifier's parts are filtered as a phrase | `technical` on real text: 970 to about 630 |
| The chunk table is prefetched further | `or` under `english`: 3,054 to 2,753 |
| Masks are translated through the index's locations, without inverting a segment | Not measured alone |
| A mask's runs are prefetched, and plans are sorted by key | About 4% of short queries. On 100 machines, those cache misses and that sort took 12% of the busiest node; not measured there since. |
| [Four slow kinds of search](bugs/ordinary_searches_are_slow.md) | 3 to 37 times |

## What failed

| Attempt | Result |
| --- | --- |
| Chunk lists for queries of up to six terms | `or` under `english` 3,104 against 3,106 µs, and on real text 295 against 246 |
| Refining the levels of a paragraph's candidates | 22 to 26 or 32 ms |
| Deriving lists through each document's layout | 52 ms a paragraph under `english`, against 30 with a table from positions to chunks |
| Full credit for the work of a search without lists | 10 ms after 600 paragraphs, but the first ones took 30. A quarter of the credit lengthens that period, and hardly lowers its peak. |

One hit in 5,000 queries differed between old and new. The benchmark had left a document's content timestamp at 0, so the catalog did not record a later grant. No product code writes such a document.

## Limits and next steps

- **Larger segments are the cheapest gain:** 512 MiB in place of 128 take a fifth off short queries. A threshold from the router takes a third to a half.
- Paragraphs have no exact sublinear method, and no work budget. Storing the lists of only the frequent terms would spare replicas the slow period, for about 0.11 of the text (computed, not built).
- Derived lists for short queries might recover the loss against Lucene, if a segment used them only where they pay.
- A generation without a table of statistics counts dead postings, which extended segments did faster.
- Totals and facets visit every match. Partitions above 8 GB were not measured.
