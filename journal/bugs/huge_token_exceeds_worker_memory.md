# One huge token killed every worker under a custom scheme

**Found by** a model-run test of [the sections of long texts](../analysis-sections.md).

**Symptom** Under a limit of 1 GiB and a scheme with `split_identifiers` after `fold_unicode`, each worker that indexed 8 MB of the ligature U+FDFA was killed.

**Cause** The token folds to 81 MB, with 324 MB of source offsets. Growing those two buffers step by step left more garbage than that.

**Fix** The folded size of a long term is counted first, and allocated once. No term or offset changes.

**Test** `analysis.TestFoldingAllocatesALongTermOnce`.

**Cost** One more pass over such a term. The node and its worker still peak at about 750 MiB, since a later filter may split the term anywhere.

**Still open** The fix passed its script on two cores. On more, five of six runs killed the node instead of a worker. By reading, each of the script's overlapping searches folds
the token again for its snippet, and `checkSection` reserves only for tokens and terms. The unchanged script is therefore an expected failure.
