# One list of positions for each term

## Problem

A build is limited by the bytes that it writes, and the index was 0.47 of the text. Phrases and pasted paragraphs were 70% of the query time of a
large organization, and under helpdesk traffic prefixes and sorted lists cost more than everything else together.

Figures are from a shared 32-vCPU AMD EPYC guest, at a load average of 40 to 170. The sides of a comparison ran at the same time, and
equal code differed by up to 25% between cores. [`benchmarks/engine`](../benchmarks/engine/README.md) has the two shapes: *large* is 2 GB of a
540 GB organization with a router's threshold, and *fresh* is an organization of 0.7 GB in 45 segments with a delete before each query.

## Design

- **All documents share one position space, and a term is one Elias-Fano list in it** ([format](../docs/development/formats/segment.md)). Document gaps, frequencies,
  peaks and skip tables are gone, and the builder is a counting sort of positions. A phrase is an intersection of lists.
- **Champions** are a term's title occurrences and its best 1/32 of chunk impacts. Ranking reads them one term at a time, in all segments, and each list
  lowers the bound of every other document. Most searches end there.
- **Levels** are four bits a document for terms in a fifth of them. They answer a probe with one load, and sum 8 documents at a time.
- **Otherwise** the rarest list drives, or windows of 4,096 documents sum all lists. Windows sum sparse terms by chunk.
- **A term cache** holds a term's location and dead counts for 16 segments under one key.

Shrinking the earlier format in place was estimated at 0.376 of the text, with slower builds and no gain for phrases. It was not built.

## Result

Mean µs of a query, median and range of three pairs. Lists and prefixes are from helpdesk traffic. Part of the new time is that `INC-1234` is now a phrase.

| | Large, 0.1.0 | Large, now | Fresh, 0.1.0 | Fresh, now |
| --- | --- | --- | --- | --- |
| Standard mix | 840 (798–900) | 438 (394–496) | 1,439 (1,352–1,469) | 860 (840–865) |
| The same for each GB | 411 | **215** | | |
| Word; `and`; `or` | 125; 333; 303 | 97; 275; 223 | 518; 954; 1,110 | 350; 650; 721 |
| Exclusion; phrase | 990; 2,564 | 154; 750 | 1,091; 2,422 | 411; 808 |
| Paragraph | 14,152 | 9,648 | 23,777 | 17,007 |
| Helpdesk mix | | | 4,806 (4,461–5,150) | 1,638 (1,481–1,728) |
| Prefix; sorted list with a total | 14,259; 81,454 (one pair, no threshold) | 775; 19,022 | 5,828; 25,233 | 1,079; 5,126 |

Against Lucene 10.3.2 (`benchmarks/peers query-engine`), our queries per CPU-second over its, for each pair of runs. Lucene finds no best chunk, and does not rank a prefix.
**Only phrases reach the target of 2.**

| Corpus | `or` | `and` | Phrase | Prefix |
| --- | --- | --- | --- | --- |
| Real text | 0.57; 0.73; 0.76 | 1.08; 0.89; 1.20 | 3.6; 3.2; 3.6 | 1.5; 1.7; 1.6 |
| A million short documents | 0.59; 0.46 | 0.54; 0.50 | 5.2; 9.1 | 0.66; 0.55 |

On short documents a paragraph takes 1.8 times as long as in 0.1.0, and `and` 1.0 to 1.3 times. On real text `or` was 0 to 30% slower.

**The target of 45 µs a GB was missed by a factor of almost five.** A prototype had reached 28 with an index of 1.24 times the text, in one segment, without
statistics or dead documents. None of its structures that enlarge the index were built: chunk-level postings, bigram signatures, an order by audience.

## What each change gained

One run each, in µs a query unless stated.

| Change | Measurement | Before | After |
| --- | --- | --- | --- |
| The format | Index over text: synthetic; real | 0.474; 0.451 | 0.381; 0.364 |
| | Build, MB per CPU-second: synthetic; real | 65; 68 | 80; 74 |
| | Merge, the same | 409; 360 | **247; 275** |
| The first evaluator on it, in Go alone | Large, mix, minutes apart | 669 | **1,866** |
| Champions before levels, and kernels for decoding, seeking and champions | Large: word; phrase, minutes apart | 1,688; 2,618 | 146; 1,578 |
| Intersecting whole lists of a rare phrase, in vectors | Large, phrase, minutes apart | 1,578 | 852 |
| The term cache, and recording pages only after a change | Fresh, mix | 1,194 | 1,060 |
| The permission mask first, pending documents kept for the final threshold, dense terms refined by chunk | Large, paragraph | 16,344 | 9,465 |
| The first two alone | Fresh, paragraph | 19,593 | 15,752 |
| A short optional list searched alone | Large; fresh, `or` | 251; 831 | 210; 753 |
| The filter before the ACL, and the mask applied a word at a time | Fresh, list | 5,602 | 4,694 |
| The kernels for decoding, seeking and intersecting, against their Go versions | Fresh: mix; phrase | 1,122; 1,655 | 897; 827 |

## Prefixes

Each dictionary block has one byte that bounds its terms' scores. A lone prefix guesses the page's last score, reads only the champions of the blocks above
it, and lowers the guess until the page is full. The median prefix now costs about as much as a word. Stopping one guess just above the bulk of a
long list took a million short documents from 780 to 1,283 queries per CPU-second. Beside other words, prefixes are scored only for bands of
competitive documents. The worst case is a few passes over the completions: 64 ms for `printN*` on the fresh shape.

Postings for short prefixes (about 0.15 of the text) and a cache of merged completions were estimated and not built.

## Statistics

Dead postings are still counted on demand, once for each term and delete, and remain a fifth of the time on the fresh shape. Negative counts need a dead
document's terms. A forward index would add about 0.085 of the text. Analyzing the old text again would have cost about 12 of the 20 CPU-seconds that counting
took on nine machines, plus a store read and tables on the heap. Both are estimates. Instead the delete list carries each document's positions, and
a bitmap of dead granules filters a list before any document is looked up.

## Lists and totals

A sorted list and its total now take one pass, behind the permission mask, and the filter is evaluated once for each entry of the attribute dictionary.
What remains is the catalog's check of each readable match, so the cost still grows with the organization.

## Queries of 16 KiB

`BenchmarkExpensiveQueries`, 30,000 documents, with a total, in ms:

| Query | 0.1.0 | Now |
| --- | --- | --- |
| Pasted text; with a trailing prefix | 2,071; 2,827 | 774; 889 |
| One phrase repeated; one long repetitive phrase | 26,912; 795 | 36; 18 |
| Excluded words; excluded phrases | 399; 4,017 | 20; 681 |
| Phrases joined by `OR` | No such syntax | 3,763 |
| Only prefixes | 840, all hits tied | **4,088** |

They pass a checkpoint between units of work, so a node can slice their time. A search holds about 260 bytes for each term and segment.

## What failed

| Attempt | Result |
| --- | --- |
| My estimate that finding a position's document and chunk takes 6 ns | It took 39 to 50 on this machine. That is the price of the format: paragraphs, and `or` on short documents, started twice as slow as before. |
| Summing a paragraph's terms in cells of positions, without documents or chunks | Three versions: 23.6, 24.3 and 20.3 ms, against 26. Weights had to allow for short last chunks, and the limit of each cell depends on its document, which cost 18 ns a document. A sum by document before the sum by chunk gave 15.4. |
| Refining dense terms by chunk while the threshold still rises | 17.7 to 26.9 ms on the fresh shape. It runs only under a given threshold. |
| Summing the rarer dense terms by position | 23.6 to 25.7 and 47.8 ms |
| AVX-512 for decoding, intersecting and the granule filter | 894 µs on the fresh shape, against 860 to 897 with AVX2, which replaced it. The tables above were measured before that. |
| Finding documents with AVX-512 gathers | No faster than Go; both wait for memory. Prefetching the tables of a window gained 3 ms of 18. |
| Levels from a twentieth of the documents | Large mix from 594 to 492 µs, for an index of 0.41 instead of 0.36. Not taken, since memory limits large organizations. |

## What remains

Paragraphs are 2% of the queries and 35 to 40% of the time. With the paragraph chunker they take four times as long again (82 ms on the fresh shape, from 103).
Postings by chunk might change that. Without the kernels, as on arm64, the large shape is hardly faster than before (0.97 of the time).
