# One huge token killed every worker under a custom scheme

**Found by** a model-run test of [the sections of long texts](../analysis-sections.md).

**Symptom** Under a limit of 1 GiB and a scheme with `split_identifiers` after `fold_unicode`, each worker that indexed 8 MB of the ligature U+FDFA was killed.

**Cause** The token folds to 81 MB, and each of those bytes had a source offset of 4 bytes. The node did the same work for each snippet near the token, and for passages, without a reservation. So a few searches killed the node too.

**First fix** Allocating both buffers once passed on two cores. On more, five of six runs killed the node, since the script's searches overlap.

**Fix** Source offsets are stored as runs, and `combineClasses` no longer copies a term, which took another 115 MB. A search reserves the memory for a token of over 128 KiB before it analyzes it.
A snippet first looks for its match in 32 KiB of the hit's range, so it analyzes such a token only if the match is behind it, or the query has a phrase. No term or offset changes.

**Test** The script, whose peak fell from over 1,024 to 265 MiB. `huge_token_passages_exceed_node_memory` peaks at about 500 MiB with eight clients. `search.TestHugeTokenIsReservedBeforeItsAnalysis`,
`search.TestSnippetAnalyzesAHugeTokenOnlyIfItsMatchFollows`, `analysis.TestFoldingAllocatesALongTermOnce`.

**Cost** Concurrent searches that must analyze a token of megabytes get 429, as for other long texts. If matches precede and follow such a token, the snippet shows an earlier one.
