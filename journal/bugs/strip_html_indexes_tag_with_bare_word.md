# `strip_html` indexed `<p i18n>`

**Found by** an independent model-run test of the clients.

**Symptom** A link or paragraph with a bare attribute and no quoted value was indexed as text.

**Cause** For an element of one letter, an end tag was not enough to rule out a comparison.

**Fix** [Its own end tag](strip_html_drops_comparison_before_end_tag.md) is enough if the `<` starts the text, or follows a tag.

**Test** `TestUnusualMarkupIsStripped`.

**Cost** It stays [a heuristic](strip_html_drops_comparison_after_space.md).
