# One default search took a node to 1.4 GiB

**Found by** an independent model-run test of the fixes for memory.

**Symptom** Under `technical`, the match was next to one token of 8 MB of the ligature U+FDFA.

**Cause** `fold_unicode` expanded the whole token tenfold, with four bytes of source offset for each byte.

**Fix** It keeps the first 256 KiB of a term if no later filter reads more, which holds for every preset. The indexed term, of 255 bytes, is the same.

**Test** `analysis.TestFoldingOfOneHugeTokenIsBounded`.

**Cost** A scheme that splits or rewrites terms after `fold_unicode` still takes that memory.
