# Correcting typos without revealing unreadable words

## Problem

A dictionary has the words of all documents. A suggestion from it, or even a missing one, tells a user what unreadable documents contain. The target was at most twice the CPU time of a search without typos.

## Design

Every decision uses capped counts of readable documents. Capped counts add over partitions, so the result is the same for every layout. The rejected options were not built.

| Option | Verdict |
| --- | --- |
| Take the most frequent neighbors, and then drop the unreadable ones | Unreadable words displace readable ones, which shows. |
| Expand every word | A dictionary walk for each word. OpenSearch does so, and loses 0.001 to 0.008 of nDCG@10 on correct English and German queries. |
| An index of deletions or trigrams | A lookup replaces the walk, but every build pays for it, also without typos. |
| A Levenshtein automaton over each segment's dictionary, for words in under 10 readable documents | Chosen. A correct query costs 1.01 to 1.08 times as much. |

## Speed

The lower bound of the walk is about two seeks for each letter that can follow each prefix of the word, some 170 in all. These are words per CPU-second in one segment of 20,000 real documents, in three runs beside each other.

| Walk | Seeks, one edit | One edit | Two edits |
| --- | --- | --- | --- |
| First version | 376 | 6,740; 7,759; 7,926 | 474; 476; 509 |
| The scan of a block assembles no skipped term | 376 | 9,211; 9,275; 9,515 | 578; 589; 679 |
| Also, a seek's target has up to three more letters | 174 | 12,020; 12,861; 13,480 | 570; 583; 631 |

A misspelled search of 50,418 documents fell from 2.68 to 2.18 times the CPU time of a correct one without the option, and in 4 partitions from 2.83 to 2.26. **That misses the target.**
The walk of ten segments is still 37% of the node's time, mostly in cache misses.

Prefetching the blocks that the previous segment's seeks predict failed: the seeks fell from 26% to 17% of the node's time, and the prefetch took 7%. It was removed.
The next step is one vocabulary for each organization instead of one for each segment, which would divide the walk by the number of segments.

## Checks

A brute-force reference chooses corrections from the readable documents alone, and must agree with three partitions that also hold unreadable and deleted ones.
It failed on each injected bug: counting unreadable documents, counting deleted ones, not adding the partitions' counts, and two wrong skips in the dictionary.
