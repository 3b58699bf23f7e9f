# Analysis in sections

## Problem

Under `technical`, 8 MB of Base64 has millions of distinct terms. Analyzing it as one field with one vocabulary took 1.1 GiB in a worker, and more in a search for its passages.
Testers showed [a crash loop](bugs/attachments_exhaust_node_memory.md) and [a document that was never indexed](bugs/attachment_exceeds_worker_memory.md) on nodes of the documented size.

## Options

| Option | Result |
| --- | --- |
| Limit a document's variants | Changes the analyzer's output, so it needs a new filter name. Existing generations would keep the bug. Not built. |
| Reserve more memory | One text would still exceed a node. Not built. |
| Analyze overlapping windows of the text | Not exact: a run of digit groups or of emoji has no bounded context. Not built. |
| Empty the vocabulary between sections | Chosen. |

A section ends after about 500,000 tokens and variants, or 130,000 terms, also within a piece without separators. Only the offsets and positions of the tokens outlast it.
Respellings are a second pass over those offsets. Whoever receives the sections drops a term that repeats at a token, which is all that emoji and respellings need of earlier sections.
The builder sorts each section into a run, and merges the runs. The segment is equal byte for byte, so replicas of both releases agree.

A text is first tried as one section, so ordinary documents take the same path as before.

## Measured

One run each of `segment.Builder` on 8.1 MB under `technical`, with `GOGC=20`, on a shared machine:

| Text | Time | Peak heap | Segment |
| --- | --- | --- | --- |
| Base64 in lines | 6.5 s | 313 MiB | 75 MiB |
| Identifiers of 32 parts | 9.3 s | 288 MiB | 69 MiB |
| Identifiers of 8 parts, joined by `+` | 6.5 s | 273 MiB | 68 MiB |
| Identifiers of 4 parts, joined by hyphens | 14.5 s | 254 MiB | 53 MiB |
| Random Chinese characters | 1.8 s | 158 MiB | 26 MiB |
| One token of the ligature U+FDFA, which folds to 10 times its bytes | 4.1 s | 1,005 MiB | |

The last one has no token at which a section could end. So `fold_unicode` now keeps only the first 256 KiB of a term, and the classes of the rest, if no later filter
reads more than that. This holds for every preset. A scheme that splits or rewrites terms after `fold_unicode` keeps the whole term, and [allocates it at once](bugs/huge_token_exceeds_worker_memory.md).
