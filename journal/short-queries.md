# Short queries, totals and facets

## Problem

On 100 machines ranking took 60% of the nodes' CPU time, and queries of up to four words about half of that, mostly on partitions of 2 to 5 GB.
The target was a half to a third of that time, exactly, under the presets too, on a cold generation, and without a larger index.

## Result

**Short queries take 0.7 of their time on 2 to 4 GB, and about 0.9 on 0.34 GB of real text. The target is missed.** No format changed, so the index and the build are the same.

The figures are mean thread CPU µs of [`benchmarks/engine`](../benchmarks/engine/README.md) with `-kind short`. *Old* is 126aeb7f and *new* is 17fc5a16. Both had the same hash of results in every run.
Here they ran at the same time on a busy Zen 5 guest, and swapped their cores every 0.15 s. Cells are medians of three runs of 6,000 queries.

| Old → new | All | Word | `and` | `or` | Phrase | Worst ratio of all |
| --- | --- | --- | --- | --- | --- | --- |
| Benchmark scheme, 4 GB | 635 → 435 | 354 → 269 | 697 → 476 | 673 → 501 | 1,195 → 724 | 0.71 |
| `english`, 2 GB | 1,152 → 826 | 346 → 272 | 1,433 → 1,015 | 2,551 → 1,862 | 970 → 637 | 0.73 |
| `english`, real text | 262 → 249 | 185 → 182 | 259 → 255 | 421 → 386 | 287 → 247 | 0.98 |
| `technical`, real text | 442 → 384 | 237 → 210 | 460 → 409 | 715 → 599 | 621 → 519 | 0.90 |

**Part of the gain needs AVX-512 with VBMI2,** which the machines of the full-size runs have. With that switched off, one run of the first row gave 657 → 521, and 1,237 → 1,077 for phrases.
These are medians of three alternating runs on an otherwise idle EPYC guest, where phrases did not gain.
Earlier guests of that kind lacked VBMI2, and I did not check this one. Eleven configurations ran at once, and equal runs differed by up to 25%, or 50% when cold.

| All, old → new | 2 GB | 4 GB | 8 GB | Growth from 2 to 8 GB | Real text |
| --- | --- | --- | --- | --- | --- |
| Benchmark scheme | 455 → 392 | 631 → 537 | 885 → 778 | 1.9 → 2.0 | 229 → 231 |
| That, the first 1,000 queries | | 941 → 699 | | | |
| `english` | 1,150 → 972 | | 2,269 → 2,151 | 2.0 → 2.2 | 298 → 268 |
| `technical` | 659 → 611 | | | | 441 → 423 |

The target for the growth was 1.6.

**Against Lucene,** `peers query-engine` gave these medians of three seeds. The three engines ran at the same time on three cores.

| Queries per CPU-second: old; new; Lucene | `or` | `and` | Phrase | Prefix |
| --- | --- | --- | --- | --- |
| Real text, 200 organizations | 11,591; 13,632; 15,000 | 19,706; 23,529; 22,026 | 18,606; 20,867; 6,289 | 16,366; 18,705; 5,764 |
| A million short documents | 1,531; 1,733; 1,600 | 2,176; 2,620; 2,488 | 3,933; 5,225; 717 | 2,724; 2,677; 3,030 |

That is 0.9 and 1.1 times Lucene for `or` and `and`, about what extended segments had. The target was 2.

## What a query must read

On that guest a dependent cache miss takes 180 to 290 ns, and an independent or streamed cache line 5 to 15. Effectively only the core's own 1 MiB caches anything.
The counts are means on 4 GB in 49 segments. The lines are estimates from them.

| Work | Count | Cache lines |
| --- | --- | --- |
| Positions of phrases that are looked up (a fifth of the queries have a phrase) | 17,000 | 4,500 |
| Positions of other lists, each with its granule, start and lengths | 1,500 | 4,000 |
| Dictionaries, headers and plans | 100 pairs of a term and a segment | 1,800 |
| Masks | 1 | 2,000 |
| Champions | 23,000 | 1,500 |
| Probes of levels | 2,800 | 1,500 |
| The catalog's decisions, mostly for filters | 130 | 1,000 |
| Exact scores | 53 | 700 |

17,000 lines take 170 µs at 10 ns, so **the engine is within about 2.5 times the limit of this format,** and no row has over 30%. A query that had just run took 0.69 of its cold time.
Two oracles bound the rest: the final threshold from the start saves a fifth, and so do segments of 1 GiB in place of 128 MiB. Segments of 60 MiB cost a tenth more.

## What each change gained

A pair of figures is from one run. *Paired* means that one process switched the change for every second query, and another for the others, which resolves about 1%.

| Change | Gain alone |
| --- | --- |
| All masks in one pass, from one array for each principal; the catalog checks 256 documents before the evaluator loads any; probes in separate arrays | 503 → 457, not measured apart |
| Phrases list the starts of all buckets of a batch, and compare low bits in place, 8 positions at a time. AVX-512 decodes. | Phrases 1,057 → 818. The scalar kernel alone: 1,278 → 1,221. |
| The first evaluation later and the others rarer; prefetching a document's whole range of a list | 469 → 449 |
| That prefetching alone, under `english` | 930 → 885 |
| Prefetch instructions into the second-level cache, in place of loads | 4%, and nothing under `english` (paired) |
| A term's chunks counted with AVX-512 | 1,073 → 1,058 under `english` |
| A rare phrase drives the search even if it lacks the rarest term | 1.4% (paired) |
| Dates and identifiers count less towards the six terms of a long query | `or` 595 → 440 (paired, with a limit of 14 terms). Most of it was the first derivation of chunk tables. |
| A step for each pair of neighboring words | 6% under `english` (paired). Without `adjacency_boost` queries take 29% less, so that is the most that any bound gains. |
| Summing by chunk when frequent terms are far above the threshold | 3% more under `english`; nothing elsewhere (paired) |

## What failed, or was not built

| Attempt | Result |
| --- | --- |
| Reading the ranges of a list in batches | Nothing measurable. It stayed, since it replaced two loops by one. |
| `PREFETCHT0` in place of `PREFETCHT1` | 464 → 545, on different cores |
| Loading term headers in place of prefetching them | 1% |
| Summing every query of two or more terms by chunk | Slower, except for queries with over 8,000 pending documents |
| Looking up short optional lists in place of summing them by chunk | Nothing |
| 256 or 1,024 matches for each hit as the limit of a rare phrase | Equal. It is 512. |
| A hash of each position's neighbors, stored in the list | Not built. It should make phrases several times cheaper, which is an eighth of the short queries' time on the cluster, for about 0.08 of the text. A rebuild would write and copy a fifth more. |
| Bitmaps of attribute values in the order of documents | Not built. Filters cause a sixth of the time, but a document that a filter skips must still reach the catalog for [witnesses](witnesses.md). |
| Overlapping the steps of several segments | Not built; estimated at 5%. |

My first guess was that the fixed cost of a segment dominates. It is 1.5 to 3 µs.

## Totals and facets

`total_limit` and `facet_sample` share one mechanism, a [uniform sample of ordinals](../docs/development/search.md#lists-and-columns). Samples of 64 neighboring documents would spare reading lists,
but segments are ordered by audience, so their error would be several times larger. Earlier nodes ignore the request's field and count exactly, so no cluster version is needed.

| One word on 4 GB, µs (paired, 153 queries) | Exact | Limit and sample of 1,000 |
| --- | --- | --- |
| Ranked, with a total | 2,713 | 1,894 |
| Ranked, with two facets | 5,020 | 2,923 |
| Sorted, with two facets | 5,460 | 3,980 |
| Sorted and filtered to about a tenth, with a total | 4,143 | 4,597 |

**These are still linear,** with a smaller constant: finding the matches and their ordinals takes 0.9 ms, and a sort reads one column. With a selective filter, a sample of 1,000 is most of the matches.
My first version was slower than exact counts. Each pass over a column costs about 3 µs for each block however few cells it reads, so small sets are now checked one by one.
The next step is to sample before documents become ordinals.

## Every kind of search

28 kinds ran through HTTP on one node under `english`, on 400 documents and on all 0.34 GB of real text, 60 queries each. On the small organization all took at most 1.4 ms of the node's CPU time.

| On 0.34 GB, ms | Kinds |
| --- | --- |
| 0.5 to 0.9 | Word, `and`, `or`, phrase, exclusions, `title:`, prefix, filters, sorts, `group_by` |
| 1.1 to 1.7 | Nested clauses, a word and a prefix, a question of 9 words, total, facets, periods, few groups, passages |
| 2.7 to 5 | Typos, similar documents, `min_matching_words`, paragraph, a page of 200 |
| **12** | A word joined to a prefix, as in `passed-com*` |
| **28** | Two prefixes of two letters |

The last two are linear and were not improved. They read every completion's list up to four times: to bound, to score, to match and to place the snippet.

## Next steps

- Each partition of a split organization ranks a whole page. With 8 partitions, 7 hits each fill a page of 11 in 99.9% of the searches (computed), and the router can tell when they do not.
  The third hit's score as a threshold [halves](large-organizations.md#synthetic-text) the time, so this should gain about a tenth.
- Under `english`, a tenth of the queries take half of the time. They have three or four frequent words, whose best chunks differ.
