# `RETRY_*` missed `MAX_RETRY_COUNT`

**Found by** an independent model-run test of the search engine.

**Symptom** With `identifier_parts` after `unicode` or `whitespace`, a prefix of one part and a separator missed inner parts. 6ac343d found them.

**Cause** [Pairs have no separator](identifier_parts_tokenizers.md), and a query of one part had no other spelling.

**Fix** The complete part is an alternative.

**Test** `TestPrefixMayEndWithAPartSeparator`.

**Cost** `RETRY_*` also finds the word `retry`, as under `technical`, but not `retrying`.
