# Query syntax, prefix scores and equal bits

## Problem

Six kinds of ordinary query gave wrong results: typographic quotes, `--force`, `INC-1234`, `OR`, a filter without words, and the highlights of a
phrase. The parser knew only required terms, phrases and exclusions, and anything with a prefix went to a second, exhaustive evaluator.

## Decisions

A query is now clauses, each satisfied by any of some *sequences* of tokens, the last of which may be a prefix. That one shape covers `OR`,
words of several tokens, `title:`, exclusions, and the presets' other spellings of a word. Alternatives below were rejected by reasoning.

| Question | Choice | Rejected |
| --- | --- | --- |
| Which quote closes a phrase? | Any. German, Swedish and French pair the same marks differently. | Pairs. Single quotes, since `’` is an apostrophe. |
| `"a b" OR "c d"` | Alternatives | Both phrases required, with "or" as a word. Nobody means that. |
| A phrase's best chunk lacks the phrase | The snippet shows the phrase in another chunk. | The best chunk, which would have no highlight. |
| The score of a prefix | That of its best completion, with an inverse document frequency of 1 | The completions as one term: its statistics need their union on every query, and a stem and its unstemmed form would count twice. A constant: all hits tie. |
| Stop words in a minimum of words | They count only if there are no others. | Counting them: "how do I" would satisfy a minimum of 3. |

The maximum has a second merit. Each completion's stored bound holds for the prefix, so a search can [skip most of them](position-lists.md#prefixes).

The property test compares highlights with the reference too. It found that a prefix's best completion can be in the title alone while another is in
the body, and that the best completion of `error@rese*` need not be the one after "error". Such hits now get a second search for their snippet.

## Equal bits

`math.Log` and `math.Log1p` use fused multiply-adds on arm64, and a cursor compares scores exactly. Carrying weights in the cursor would have left
the partitions of one answer inconsistent, so scores use a series of twelve terms with explicit conversions. It is within 1e-15 of `math.Log1p`.
A test hashes 94,300 scores. With `math.Log1p` the hashes of amd64 and of arm64 under `qemu-aarch64` differed; now they agree, also with `GOAMD64=v3`.
