# `strip_html` dropped the text after `load <p`

**Found by** an independent model-run test of recent fixes.

**Symptom** In `<p>While load <p holds, request a refund under Settings > Billing.</p>`, `refund` was not indexed.

**Cause** [The fix for `<p i18n>`](strip_html_indexes_tag_with_bare_word.md) took every `<` after a space for one without a left operand.

**Fix** Spaces are skipped in the search for that operand.

**Test** `TestComparisonBeforeAnUnrelatedEndTagIsKept`.

**Cost** After a word, a tag of one letter with an unknown bare attribute was indexed as text. [Balancing end tags](strip_html_indexes_bare_tag_after_word.md) has replaced this rule.
