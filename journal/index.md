# The inverted index

The index has to build near the speed of analysis, stay under 0.45 of the text, absorb single edits, give exact scores over
live documents, and rank by the best chunk. [The format](../docs/development/formats/segment.md) is the result.

Figures are for one thread on the real-text corpus (341 MB, 200 organizations) with the benchmark scheme, on a shared 32-vCPU
AMD EPYC guest whose load average was 20 to 300. Identical runs differed by up to 75%, so alternatives ran at the same time
where the text says so.

    go test ./internal/engine/search -run '^$' -bench . -cpu 1 -corpus FILE

## Postings per document or per chunk

| Option | Size / text | Consequence |
| --- | --- | --- |
| Per chunk (each window indexed as a document) | 0.478; 0.442 without the windows' table rows | `and`, phrases and exclusions need a join across chunks |
| **Per document, chunks derived from positions** | 0.405 | Ranking needs positions, unless a bound rules the document out |

Only the size of the first option was measured. The second needs a tight bound without positions. A document's total
frequency is a poor one, so each posting stores a *peak*: the highest frequency of any chunk, scaled to the longest chunk.
A quantized BM25 impact was rejected without a measurement: it depends on the average length, which changes with every edit.
With peaks and document-order evaluation, a query of 1 to 4 words under `or` read positions in 53 documents on average, and 41
of those entered the top 10 at some point.

Positions are absolute, at one width per document. They can be searched without decoding, and a merge copies them as bit
runs. A merge is byte-identical to a fresh build of the remaining documents, which a test checks.

## Exact statistics

Each segment has an append-only delete list, and a view holds a prefix of it. One process-wide cache of 8.5 MiB maps a segment
and a term to its dead counts and the prefix that they cover, so a query counts only the deletes since the last one. A view
older than the entry subtracts the difference. Terms are summed in an order that depends only on the statistics, so scores are
bit-identical across segment layouts.

## Building

| Measurement | Result |
| --- | --- |
| Build with analysis, cold cache, 16 MiB batches | 76 to 113 MB per CPU-second (6 runs) |
| Three of those runs, beside a prototype with an ASCII tokenizer and no titles, chunks or organizations | 76 to 89, against 138 to 160 |
| Lucene 10, Porter, sorted by organization | 13 to 15 |
| Merge of about eight segments | 481 to 773 MB of text per CPU-second |
| One edit: its segment, the next view and its share of merges | 5,200 to 6,800 per CPU-second; merges take 59% |
| Snippet | 116,000 to 146,000 per CPU-second |

The target of 120 MB per CPU-second is not met under this load. Analysis takes 59% of a build, and most of the rest is cache
misses on per-term state.

- Shrinking a token from 20 to 16 buffered bytes and caching sort prefixes gained nothing measurable (82 against 81 MB/s).
- Splitting the counting and scattering loops, so that no store address waits for a missing load, reduced inversion from
  9.5–10.8% of a build to 6.7–7.8%.

## Searching

Queries per CPU-second, including parsing, statistics and the top 10 IDs. Words are drawn from a random document of the
organization. Lucene ran at the same time as the first row, on one segment, without titles or chunks, with its own sample of queries.

| Index | `or` | `and` | Phrase | 60 words, `or` |
| --- | --- | --- | --- | --- |
| Freshly built, 1.7 segments | 13,800–15,700 | 19,800–23,700 | 7,200–10,300 | |
| Lucene 10, sorted by organization | 15,500–18,600 | 18,600–22,800 | 4,700–6,000 | |
| Freshly built, a later run | 14,100–18,300 | 18,400–19,100 | 7,800–10,000 | 770–810 |
| After 12,600 edits, 10.9 segments | 6,100–10,500 | 11,900–14,500 | 6,100–6,500 | 580 |
| Initial scheme (one chunk), one run | 24,500 | 37,800 | 10,900 | 1,680 |
| A million synthetic documents of 300 bytes, one run | 344 | 573 | 342 | 30 |
| The same, five documents readable | 71 | 256 | 301 | 22 |

The target of twice Lucene is not met: the ratios of the medians are 0.8, 1.2 and 1.9.

- The first version used block-max MaxScore in windows that doubled from 128 documents. Most of its work went into documents
  that were later displaced. Fixed windows of 2,048 that evaluate their highest bounds first, with postings probed without
  unpacking their block, raised `or` from 11,900 to 17,800 in a concurrent run. Windows of 1,024 gave 14,200.
- Computing regular chunks from lengths, instead of reading the chunk table, reduced the share of chunk scoring from 33% to
  24% of a query. The change in throughput was within the noise.
- Searching the largest segment first gained nothing measurable on the edited index, and was dropped.
- Drawing query words by occurrence instead of from a document's distinct words lowered `or` from 13,900 to about 8,000.
  The benchmark draws as Lucene's does.

The profile was then flat. Three costs remained, of which [later work](query-engine.md) removed the last two: about 25% for deriving chunk frequencies, one dictionary lookup per segment and
term in each of the two phases, and a call of the permission filter for every match when a user reads few documents. Driving
such a search from the permission side needs a map from principals to documents, which the catalog did not keep.

## Snippets

Analyzing a whole chunk again would cost a pass over 8 MiB for the `document` chunker. Each document stores the byte offset of
every 32nd position instead, so a hit names about 200 bytes, and a snippet analyzes only those and their context.
