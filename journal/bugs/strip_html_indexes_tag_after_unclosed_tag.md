# `strip_html` indexed a tag after an unclosed one

**Symptom** `i18n` found `<p>Welcome <p i18n>Billing</p>`, which is valid HTML.

**Cause** [Balancing end tags](strip_html_indexes_bare_tag_after_word.md) gave the only `</p>` to the first paragraph, whose end tag is optional.

**Fix** The balancing is deleted. A tag whose end tag follows is markup, as in a browser. Valid HTML now wins over an unescaped `<` inside an element of the same name,
whose text no browser shows either. Plain text has no end tags, and keeps its comparisons.

**Test** `TestTagBeforeItsEndTagIsMarkupAsInABrowser`. Five earlier examples of an unescaped `<p`, `<code` or `<table` before such an end tag expected the other reading, and are gone.

**Cost** Generations with `strip_html` are indexed again at the upgrade.

**Rejected** The WHATWG tokenizer for every text. A scheme covers plain tickets and titles too, and would drop `<help@example.com>` and everything after `retries<max`.
Ending all guessing needs a content type for each document, which the stored texts do not have yet.
