# Stored impacts and batched evaluation

## Problem

[The engine](query-engine.md) reached 0.3 to 0.9 times Lucene on a million documents, and searches were 65% of the nodes' CPU
[on 96 machines](large-runs.md). Its profile was flat: no function had over 12%.

Two measurements explained it. Counters showed little work: a one-word query on 60,000 documents evaluated 45 of them, and took 300 µs. And on these
virtual machines a chain of dependent loads over 200 MB took **530 ns a load** (285 ns with huge pages), while independent loads took **18 ns**.
So the cost of a query is the number of times that it waits for memory alone.

Figures are from a shared 32-vCPU AMD EPYC guest at a load average of 45 to 70, where one core could be twice as slow as another. The figures of
one comparison ran at the same time, once. Those marked *rotated* also changed cores twice a second, which makes differences of 3% repeatable.

    go test ./internal/engine/search -run '^$' -bench 'LargeOrg|Million' -cpu 1
    go run ./benchmarks/peers query-engine genswitch --documents 1000000 --orgs 1 --mean-bytes 300 --queries 1000

## Design

- **An impact is one byte that bounds a posting's weight** in segment format 2. A scan reads no frequency and no length. A term in
  a quarter of the documents has a byte for each document, so probing it is one load. Titles have their own short list.
- **Bounds belong to a term and a segment, not to a block.** Eight impacts are compared at a time, which costs about as much as reading block bounds did.
- **Blocks have 32 postings,** not 128, because they are now read almost only to find positions. The block of a document is found by interpolation.
- **Evaluation is deferred and batched.** Candidates of all segments wait until the scanned documents have quadrupled, and are then taken by descending
  bound, 64 at a time, one term at a time. Each step (skip entry, block, positions) is loaded for the whole batch before the next.
- **Queries pay for merges.** A term costs about 1 µs in each further segment. An organization's smallest segments are merged once that has added up to the
  cost of merging them, so the total is at most about twice the best possible, and an organization that nobody searches is never rewritten.

Scores are computed as before, in the same order, and the model test still compares them bit for bit with an exhaustive search.

## What each change gained

| Change | Measurement | Before | After |
| --- | --- | --- | --- |
| Impacts, with deferred evaluation | Million documents, µs: `or`, `and`, phrase; minutes apart | 2,990; 1,850; 3,710 | 790; 790; 1,970 |
| Batches, with blocks of 32 | `LargeOrg`, µs: `and`, `or`, phrase, paragraph; minutes apart | 638; 725; 2,031; 12,540 | 457; 518; 1,378; 13,211 |
| Loading in one loop and compacting in another; probes of several windows at once | Million, share of the profile in dense probes | 22% | 10% |
| A band grows by 2, not 4 | Real text, rotated, queries per CPU-second | 10,392; 16,329; 8,285 | 10,920; 16,871; 8,541 |
| Merges paid by queries | `LargeOrg` mix, rotated: 34 segments against 13 | 1,263 | 1,661 |
| Deleted postings counted in batches | The same, 4,000 queries from a cold cache | 1,134 | 1,172 |
| Scans that grow while nothing is pending | Million `and`, rotated | 2,263 | 2,529 |
| Spreading a sparse term's impacts for many probes | Million, rotated | 1,328; 2,242; 603 | 1,398; 2,428; 629 |

The row of the merges also includes a warm cache of dead counts; with both warm, the gain was 9 to 27% by shape.

All together, against the engine before:

| Corpus | Unit | Before | After |
| --- | --- | --- | --- |
| Million documents: `or`, `and`, phrase (rotated, without the last row above) | Queries per CPU-second | 397; 597; 313 | 1,457; 2,529; 658 |
| `LargeOrg`: word, `and`, `or`, phrase, paragraph | µs | 303; 653; 738; 1,321; 13,399 | 174; 268; 347; 946; 9,099 |
| Real text, 200 small organizations (rotated) | Queries per CPU-second | 10,193; 15,114; 8,711 | 10,920; 16,871; 8,541 |
| Indexing; merging (rotated) | MB per CPU-second | 64.7; 464 | **61.1; 361** |
| Index size over the text, `BenchmarkBuild` | | 0.43 | **0.47** |

The rebuild pays 5% and the disk 10%. I chose that because the live load, and not the indexer, decides the [rebuild rate](rebuild-roofline.md).
Small organizations gain little: their data is in the CPU cache, and 70% of their time is the exact score of the best chunk.

## Sizes that were tried

| Variant | Index size (`LargeOrg`) | Speed |
| --- | --- | --- |
| Dense from a sixth of the documents | 0.478 | 1,263 queries per CPU-second; million: 1,465; 2,259; 641 |
| **From a quarter** | 0.461 | Million: 1,404; 2,092; 611 |
| From a third | 0.455 | 1,237; million: 1,406; 2,030; 608 |
| From an eighth | Not measured | Million: 8 to 12% faster than a quarter |
| Blocks of 64, dense from a sixth | 0.466 | 1,194 |

## What failed

| Attempt | Result |
| --- | --- |
| Probing and compacting in one loop, without a branch | 50 ns a document. The store's address depends on the load, and later loads waited for it, as they do when speculative store bypass is disabled. Two loops overlap their misses. |
| Marking the terms that a paragraph's candidate lacks, in one pass | 34,000 lookups fell to 14,000, and the pass cost what they had. |
| Accumulating only the highest postings of the longest list, and probing it for the others | 2%. The slow `or` queries have three or four frequent terms. |
| Evaluating less often (first at 4,096 documents, then every eightfold) | No change. |
| Prefixes, sorting and totals through batches of one | 1.4 to 1.7 times slower. They again use cursors until a document needs positions. |
| A cache of impacts on the heap, with no format change | Not built: about 700 bytes for each document of a searched organization, cold after a cutover, and flattered by benchmarks that repeat queries. |

## What remains

Words, `and` and `or` now grow slowly within a partition. Phrases and paragraphs still grow with it, and are over half of the live load's time.
A phrase with few matches checks positions in every document that has all its words: 1,300 of 60,000 on average. A paragraph evaluates
1,900 documents, because the sum of each term's best chunk bounds the best chunk of a long document poorly. Both need more in the index, such as
postings of word pairs, or a mask of chunks for each posting. Each would add about a tenth to the index and slow the rebuild; neither was built.

For a paragraph on a million short documents, the time is in accumulating postings. Probing lists up to 0.45, 0.6, 0.75 and 0.9 of the threshold gave 98, 104, 108 and 96
queries per CPU-second, so the share stays at 0.6.
