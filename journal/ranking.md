# Boosts, spellings and the presets' parameters

## Problem

`accounting` ranked "Account is locked" first, `gift card` ranked "Card for a gift shop" first, and `wifi` missed "Wi-Fi". On Cranfield, `english` was below OpenSearch.

## Design

A boost is a factor of at most 1 on the whole score. An added bonus would invalidate every bound that skips documents, and an indexed pair of words would stop a new scorer from sharing its indexes.

Another spelling is a variant in a document and an alternative in a query. `log in` and `login` come from a list instead: joining all adjacent words would double the postings, and make `therapist` find "the rapist".

## Parameters

nDCG@10 on the odd-numbered queries, with `benchmarks/relevance/judged_sets.py --tuning`. Results are deterministic.

| `english` | Cranfield | XQuAD, English |
| --- | --- | --- |
| Before: `title_boost` 2, `k1` 1.2 | 0.3642 | 0.9646 |
| With the spelling filters | 0.3696 | 0.9649 |
| Those, and only `exact_word_boost` 0.2 | 0.3783 | 0.9652 |
| Those, and only `adjacency_boost` 0.2 | 0.3735 | 0.9642 |
| Both boosts | 0.3785 | 0.9646 |
| Also `title_boost` 1 | 0.3984 | No titles |
| Also `k1` 2: chosen | 0.4096 | 0.9648 |
| OpenSearch, at its best | 0.4007 | 0.9610 |

A `title_boost` of 0.5 had 0.4107 against 0.3984, but Cranfield's bodies repeat their titles. Without that repetition, 2, 1 and 0.5 have 0.3832, 0.4035 and 0.3892.
An `adjacency_boost` of 0.5 helped Cranfield (0.4041 against 0.3984) and hurt Chinese (0.9631 against 0.9637). No set has dates, so `recency` is unmeasured and off.

## Result

On the even-numbered queries:

| Set and preset | Before | After | OpenSearch |
| --- | --- | --- | --- |
| Cranfield, `english` | 0.3702 | 0.3862 | 0.3855 |
| Cranfield, `technical` | 0.3667 | 0.3778 | |
| English, `english` | 0.9685 | 0.9707 | 0.9672 |
| English, `technical` | 0.9674 | 0.9694 | |
| German, `multilingual` | 0.9211 | 0.9214 | |
| German, the new `german` | 0.9426 with only `fold_unicode` and `stem_german` | **0.9399** | 0.9427 |
| Chinese, `multilingual` | 0.9610 | **0.9613** | 0.9635 |

German and Chinese miss OpenSearch here. On the tuning half they are above it, with 0.9424 against 0.9391 and 0.9637 against 0.9630.

**The German half was read twice.** The first reading had 0.9341 and, for `multilingual`, 0.9105. Removing one filter at a time on the tuning half showed a bug: `Müller` scored as both `muller` and `mueller`.
Each spelling now has half the weight. The same rule for hyphens measured worse (0.9094 against 0.9107), so they keep theirs.

## Cost

The engine alone, on the real-text corpus, in three runs beside each other on a busy machine.

| Per CPU-second | Before | After |
| --- | --- | --- |
| MB built under `english` | 90; 91; 74 | 82; 67; 59 |
| `and` queries under `english` | 25,481; 21,350; 29,086 | 20,772; 16,963; 17,495 |
| `or` queries under `english` | 17,555; 14,928; 15,627 | 13,585; 9,223; 11,194 |
| `and` queries under a scheme with none of this | 19,412; 19,269; one run was cut off | 21,156; 19,035; 17,765 |
| `or` queries under that scheme | 15,303; 14,854; 14,313 | 14,040; 14,949; 15,435 |

The index grew from 0.504 to 0.526 of the text. The 10 to 40 µs more for a query are 1% to 3% of a whole search through HTTP.
