# Presets that lose no hit

## Problem

A cutover from `simple` to any preset of 0.1.0 lost hits. UAX #29 keeps `invoice_2024.pdf` and `l'imprimante` whole, `split_identifiers` made
the terms depend on letter case (`iphone` missed "iPhone"), a prefix longer than a stem matched nothing, and a removed stop word let
`"not working"` match "is working". Each has the same cause: the query and the document were cut at different points.

## Design

Positions come only from boundaries that a query and a document always share: those of `simple`, and each character of a script without
spaces. Everything else is a *variant*, an ordinary term at the same position that counts in no length. The segment format and the
scoring formula did not change. The options below were rejected by counterexample, and not built.

| Need | Chosen | Rejected |
| --- | --- | --- |
| Parts of `iPhone` | Variants at the word's position | Parts at consecutive positions, with the whole word on the first: `"my iphone will"` then misses, because the query cannot know the word's width. |
| Order of the parts | Each adjacent pair as a variant. A word of two parts is its own pair, so most cost nothing. | No order: `stringToInt` finds `intToString`. Pairs without the parts: `"not able"` finds "notable". |
| Prefixes under a stemmer | The unstemmed form as a variant, where it differs | Completing the prefix with the stemmer's suffixes at query time. It costs no bytes, but `withi*` becomes "withing" and finds every "with", and it needs a list for each language. Dictionary entries that point to the stem's postings: answers would depend on which words share a segment. |
| Chinese, Japanese, Thai | A position for each character, and its bigram as a variant | Characters alone: under `or`, scattered letters match. A dictionary: it cuts a word differently alone than in a sentence. |
| Stop words | Indexed, and optional in a conjunction | Removal breaks phrases and the query `the`. |

`strip_html` had used an HTML tokenizer, which by the standard takes `<help@example.com>` for an element and cannot back up. A scanner now
accepts a tag only if it is well-formed and has evidence: an end tag, a quoted attribute, or the name of an element that may be left open.

## Cost

One worker process, 256 MiB of the real-text corpus in units of 16 MiB, segment version 2.
CPU time is the median and range of three runs. The machine was busy, and differences under 25% are noise.

| Preset | Index / text, 0.1.0 | Now | ns per byte, 0.1.0 | Now |
| --- | --- | --- | --- | --- |
| `simple` | 0.465 | 0.465 | 15.8 (15.3–16.5) | The same |
| `english` | 0.364 | 0.592 | 22.0 (19.5–23.8) | 19.8 (19.6–20.1) |
| `technical` | 0.447 | 0.661 | 16.2 (13.9–16.7) | 28.5 (26.8–29.3) |
| `multilingual` | 0.498 | 0.485 | 18.2 (16.9–22.2) | 14.8 (13.6–16.3) |

The rules are not free: stop words and unstemmed forms make `english` 63% larger, and parts and unstemmed forms make `technical` 48% larger.
[The worker](worker.md) has the figures for segment version 3.

## Check

`generation compare g1 PRESET --queries FILE` on a cluster from `up`. Half of the queries were words in their own, lower or upper case, and half
were prefixes of a random length, each drawn from a random document.

| Documents | Queries | Newly empty with `english`; `technical`; `multilingual` |
| --- | --- | --- |
| Every sixth document of the real-text corpus (8,403) | 10,000 | 0; 0; 0 |
| The whole corpus (50,418), at c133b40 | 10,000 | 0; 0; 0 |
| The Universal Declaration of Human Rights in 532 translations, an organization each | 10,000 | 0; 0; 0 |

The test through HTTP found one fault that the property tests could not: Unicode lists the Ukrainian apostrophe U+02BC as a letter, so it
ended one token and then began the next.

## Not covered

`.NET` equals `net`, since a variant for each word after a dot would double the postings of dotted names. A prefix that ends between a letter
and a mark that composes with it, such as halfwidth `ｶ` before `ﾞ`, does not find the word.
