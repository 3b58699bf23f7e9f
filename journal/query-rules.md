# Four rules for queries, and how they change during an upgrade

## Problem

Thirty bugs of search answers were interactions of two features: typos with synonyms, conditions with stop words, spellings with weights. Each feature had its own tests and matched the brute-force reference,
which had copied the same rules. Properties that compare two queries with each other showed them.

## Rules

| Rule | Property, in `search/properties_test.go` |
| --- | --- |
| The corrected query is parsed like a typed one | The hits with typos include those without, and those of `corrected_query` |
| A text stands for all its spellings | A synonym finds every hit of each quoted entry |
| Weights are at most 1, and always apply | The order of operands changes no score; a score is its explanation's sum; exact matches rank first |
| A condition is a filter, never a word | It changes no hit or score of the words, wherever it stands |

Each of those tests fails with `query_version` 1. They also passed with 40 seeds in place of 2, and the comparison with the reference with 300 in place of 16, before the test corpus got its long documents.
`TestExactMatchesOfOneWordRankFirst` at first passed at version 1 too, since all documents were short.
Under 120 random schemes, one run found no hit that typos lose. Exact matches did not rank first in 41 of them, all with a `title_boost` of 0, 0.1 or 1,000, for which [the weights now allow](bugs/title_boost_ranks_correction_first.md).
Under the `whitespace` tokenizer, the test's own `(202) 555-0143` is a group and not the entry, and the reference differed twice: it keeps the punctuation that a parenthesized suggestion drops.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which words does the second parse correct? | The offsets that the first recorded. | Every word with that text. A repetition inside a synonym of several words would be replaced, and the router would have to repeat the parser's negations. |
| What is the text of a word that documents have? | The typed word, once stop words and synonyms have seen the suggestion. | The suggestion. The boosts would then reward the correction as exact. |
| How much may a synonym weigh? | Each spelling gets an equal share of the typed terms' weight. | The whole weight for each: a document with `e-mail` has `email` too, and would get it twice. An equal share for each term: `notebook` would get a third under `english`, which also knows `note book`. |
| How do partitions learn the suggestion's synonyms? | The round that carries the corrections also asks the home partition to record the sets again. | A round of its own, which every corrected search would pay. |

## Upgrades

Replicas of both releases serve one search, so its rules cannot follow a node's binary or its partition's version: the partitions learn of a finalization at different moments.
The router puts its map's version into the request, and a cursor keeps it. Raising the cursor's own version was rejected, since the previous release answers 400 to a later one.

`TestVersion1AnswersEqualThoseOfItsRelease` compares the expansions, statistics and score bits of 3,200 seeded queries with digests that the release printed.
On real processes, three nodes and two routers were replaced one after another under 1,346 pages of 500 random requests, in three generations of a whole and a split organization.
At each of four mixtures, every page equaled the release's, and so did 346 earlier cursors after the finalization. Snippets of queries with a prefix were left out, since that fix acts at once.

## Relevance

nDCG@10 of the language's preset, by `benchmarks/relevance/judged_sets.py`. The results are deterministic. No figure for Chinese changed.

| Set | Queries | Version 1 | Version 2 | Version 2 with corrections at 1/8 | Version 2 with splits of 3 bytes or more |
| --- | --- | --- | --- | --- | --- |
| Cranfield | Correct | 0.3862 | 0.3863 | 0.3863 | 0.3863 |
| | Correct, with `typos` | 0.3858 | 0.3854 | 0.3858 | 0.3854 |
| | Misspelled, with `typos` | 0.3812 | 0.3831 | 0.3832 | 0.3811 |
| XQuAD, English | Correct | 0.9707 | 0.9707 | 0.9707 | 0.9707 |
| | Correct, with `typos` | 0.9705 | 0.9707 | 0.9705 | 0.9707 |
| | Misspelled, with `typos` | 0.9655 | 0.9655 | 0.9653 | 0.9655 |
| XQuAD, German | Correct | 0.9399 | 0.9399 | 0.9399 | 0.9399 |
| | Correct, with `typos` | 0.9400 | 0.9396 | 0.9392 | 0.9396 |
| | Misspelled, with `typos` | 0.9367 | 0.9369 | 0.9366 | 0.9369 |

Two figures fall, each by 0.0004. Both have one cause: under `or`, a correction of a word that documents have weighs 1/1,024 in place of 1/8.

The German fall at first seemed to have another, since 1/8 did not undo it. A second change hid that: a document with only a variant of a word now counts as inexact for `exact_word_boost`,
by the variant's weight, which matters at 1/8 and hardly at 1/1,024. Undoing each in turn gave these figures for correct queries with `typos`. With both undone, every query had the release's nDCG.

| Set | Queries | Version 1 | Version 2 | Corrections at 1/8 | Variants not inexact | Both |
| --- | --- | --- | --- | --- | --- | --- |
| Cranfield | Even, as above | 0.38577 | 0.38542 | 0.38582 | 0.38537 | 0.38577 |
| | Odd | 0.40959 | 0.41002 | 0.41002 | 0.40959 | 0.40959 |
| XQuAD, German | Even | 0.93998 | 0.93957 | 0.93924 | 0.93945 | 0.93998 |
| | Odd | 0.94337 | 0.94169 | 0.94337 | 0.94231 | 0.94337 |
| XQuAD, English | Even | 0.97050 | 0.97072 | 0.97050 | 0.97072 | 0.97050 |
| | Odd | 0.96826 | 0.96607 | 0.96713 | 0.96596 | 0.96826 |

So the odd-numbered queries, which the first table omits, lose up to 0.0022. Of the 595 even German queries, four lose and two gain. In each,
1/8 of the score of a correct word's neighbor had decided between two paragraphs. All six now have the nDCG that they have without `typos`.

The fix needs that weight. At 1/8, `form zzz` ranks `from from from` above a text of 501 words that has `form`, which is [the bug](bugs/correction_outranks_exact_word.md).
Any weight that lets a correction decide between documents with other words also lets it outweigh a typed word in a long document, since a score is a sum.
