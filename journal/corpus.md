# A synthetic corpus as hard as real text

## Problem

The benchmark needs up to 333 GB of text, and the checker needs the text of any revision of any document again later. So the
generator must be random-access: a document is a function of (seed, index, revision). Text that is easier than real text would
inflate every figure. Few distinct terms flatter the analyzer's cache and the term dictionary, few postings per document flatter
the indexer, and high compression flatters the log and the store.

The yardstick is the real-text corpus of `benchmarks/realtext`, measured by the same test as the generator. The machine was
shared, which affects only the speeds below.

## Design

- **A growing vocabulary without shared state.** The usual generators of Heaps' law (Simon, Pitman-Yor) depend on all earlier
  text, which rules out random access. They were not tried. Independent draws give the same growth if the rank distribution has an
  unbounded tail of exponent 1/0.6. So 4,096 stems follow Zipf exponent 1, and 8.5% of new content words come from that tail. A
  stem is spelled from a hash of its rank, with an English suffix that Snowball removes.
- **Repetition inside a document.** Some items copy an earlier word, or two or three with the text between them. This one share
  sets both the compression ratio and the distinct terms per document.
- **Blocks.** About 5% of paragraphs are logs, 5% quoted replies and 1% accented Latin, Cyrillic or Japanese.

## Tuning

3,000 documents. The thresholds are cumulative, out of 256: function word, new word, repeated word, and then phrases up to 249.

| Thresholds, rank offset | Bytes per token | Terms per document | Heaps | zstd |
| --- | --- | --- | --- | --- |
| Real text | 6.07 | 322 | 0.63 | 2.54 |
| 92, 152, 204; 8 (first guess, with longer stems) | 6.61 | 216 | 0.64 | 3.11 |
| **92, 190, 228; 8** | 6.10 | 331 | 0.63 | 2.61 |
| 92, 200, 236; 24 | 6.02 | 390 | 0.61 | 2.43 |
| 100, 205, 236; 24 | 5.93 | 390 | 0.62 | 2.43 |
| 96, 210, 240; 16 | 6.00 | 408 | 0.61 | 2.36 |

The first guess was that a ratio of 2.6 needs heavy copying. It does not, and that text had a third fewer postings than real text.
The match holds on 50,000 documents, which were not used for tuning: 519,569 distinct terms against 526,505, and 330 terms per
document against 325. The Heaps exponent there is 0.65 against 0.62, slightly harder than real text.

## Speed

| Version | MB/s on one core |
| --- | --- |
| Choose a function word, a stem and a suffix in turn | 99, 106, 112, 112 |
| One table of inflected words, copied at a fixed width; a cheaper random stream | 121, 155 |

The aim was several hundred, and it was missed. The profile of the first version was flat, and the guess that mispredicted branches
dominate earned only this much. It was left there: the `standard` profile's 10 GB take about 10 s on the load generator's 8 cores
(an extrapolation), while the fastest load measured so far, 115 MB/s, would take 87 s.

## Limits

Words have no order beyond copied phrases, so a phrase drawn from one document matches few others. Organizations share one
vocabulary and have no topics. Report speeds on the real text as well.
