# The engine's worst cases, and attempts at its mean

## Problem

After [the extension](extended-segments.md), a large organization's query took a quarter of a47f7d4's time against a target of an eighth, and `or` and `and` were about as fast as Lucene's against a target of twice.
Extended segments had never run in a cluster. Some queries took seconds.

All figures are from one core of a shared AMD EPYC guest, on which equal code took 250 to 410 µs within two hours. *Paired* figures come from processes that shared that core in the same seconds.
They agree within 2% for equal code, but have colder CPU caches.

## Result: both targets are still missed

| Three alternating runs | a47f7d4 | 3ba1ef93 | Now | Over a47f7d4 | Target |
| --- | --- | --- | --- | --- | --- |
| µs a query on 4.05 GB, extended | 1,285; 1,435; 1,382 | 351; 412; 368 | 412; 333; 309 | **0.32; 0.23; 0.22** | 0.125 |
| The same with plain segments | 1,241; 1,132; 1,475 | Not run | 516; 530; 515 | 0.42; 0.47; 0.35 | |

Paired, that is 0.96 of 3ba1ef93's time. The result hash was the same in every run. The segment format is unchanged, so no change here costs index bytes or build time.

| Queries per CPU-second over Lucene 10.3's, real text, seeds 31 to 33 | `or` | `and` | Phrase | Prefix |
| --- | --- | --- | --- | --- |
| Both sides at the same time, on loaded cores | **0.72; 1.10; 0.93** | **0.75; 1.04; 1.20** | 2.9; 3.4; 2.8 | 2.2; 3.2; 2.8 |

Paired, `or` and `and` are 5% slower than at 3ba1ef93. In between, hits gained the choice of their snippet's best match, which is 2% of the profile.

## Extended segments in a cluster

`bench queries` ran on three nodes and six cores, with one organization of 80,000 documents in two partitions, and with live edits. This is one run, without a violation.
By `genswitch_node_searched_documents_total`, the first extended segment served after 25 s at 1,650 queries a second, and 90% of the documents were in such segments 25 s later.
A partition's search then took 0.60 ms in place of 0.79, although at 1,000 queries a second.

## What gained, each by itself

| Case | Change | Before | After |
| --- | --- | --- | --- |
| 16 KiB of prefixes, on 30,000 documents | Bounding the prefixes for each document before scoring them | 2.2; 2.5; 2.1 s | 0.76; 0.61; 0.54 s |
| 16 KiB of nested clauses | The same | 1.1; 1.2; 1.1 s | 0.70; 0.66; 0.80 s |
| A user in 1,000 of 3,000 groups, on 100,000 documents: searches 1 to 5; 6 to 10; 11 to 15 | One inverse table of a segment's ordinals for all groups, in place of a pass for each | 16; 9.0; 2.6 ms | 2.2; 2.4; 2.3 ms |
| Phrases on 4.05 GB, paired | Intersecting a pair's three filter rows before testing positions | 686 µs | 644 µs |
| Paragraphs there, paired | Mostly a table of weights for sparse chunk lists | 6.1 ms | 5.6 ms |
| `or` on plain segments with frequent deletes, paired | Seeking dead documents from 48 positions each, in place of 128 | 779 µs | 733 µs |

[Columns](columns.md) have the gains of lists, filters and facets.

## What failed

| Attempt | Result |
| --- | --- |
| Summing levels by document first, with an AVX2 kernel, and then only the remaining documents by chunk | Paragraphs took 7.1 ms against 6.2, and 6.3 when tuned. I had guessed 1.1. Long documents have every term, so 7,700 remained, with 79,000 further reads. |
| Dense chunk lists from a twentieth of the chunks, in place of an eighth | 379 µs against 359, and an index of 0.81 of the text against 0.73 |
| Segments of 640 MB of text, in place of 256 | **302 µs against 359.** Not adopted: a merge holds its output on the heap, and these are near the format's 512 MiB. |
| A sorted index of the dead documents' positions, for dead counts | 758 µs against 744 |
| Chunk frequencies in one loop without branches | 9.5% of a query on real text, against 7.4%. Each position waited for the previous store. |
| Counting later terms only in the chunks that can still be the best | 0 to 4% |
| Bisecting a scan's first cutoff; a tighter loop for title sums | No change |
| Refining the levels of plain segments also without a router's threshold | Paragraphs took 26 ms against 18. |

## What remains

The profile on 4.05 GB is flat: scans of chunk lists have 28%, champions 23%, phrases 19%, statistics 8% and exact scores 6%. A mean paragraph reads an estimated 15 MB of chunk lists,
which is 1.5 ms at 10 GB/s, and takes 4 to 6. Its terms' bounds sum to over twice its threshold, so no exact rule that I found skips most of them.

On real text, `or` and `and` spend 17% on parsing, 27% on exact scores, 11% on locating and building the hits, and most of the rest on scans. Lucene's side reads no positions and locates no snippet.

In a profile of nine machines, costs for each segment were over half of the engine's time: dead counts 22%, planning and dictionaries about 20% and masks 10%. So fewer and larger segments are the next step.
That needs a merge that streams its output. `mergedBytesPerLookup` is probably too low as well, which was not measured.

| Unchanged | Time |
| --- | --- |
| The page after hit 1,000; 10,000, on 100,000 documents | 1.8; 8 ms. The earlier hits are scored again. |
| 16 KiB of pasted text; of alternative phrases, on 30,000 documents | 0.45; 0.7 s |
| A pasted paragraph on 0.69 GB of plain segments | 11 to 17 ms |
