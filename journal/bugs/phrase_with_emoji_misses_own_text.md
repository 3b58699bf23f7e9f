# A phrase with an emoji missed its own text

**Found by** an independent model-run test of recent fixes.

**Symptom** Under `words` with `split_identifiers`, `"Warning ⚠️ disk full"` did not find that text. With `stop_english`, neither did `"the ⚠️"`.

**Cause** An emoji that a filter removed left a position gap in the document, while [a query skips it](emoji_selector_breaks_phrase.md). A query also dropped its emoji for words that had no term.

**Fix** A removed emoji takes no position, whichever filter removes it. A query keeps its first emoji if it has no other term.

**Test** `TestRemovedEmojiLeavesNoGap`, `TestEmojiAmongStopWordsIsFound`.

**Cost** Each uncached word is scanned for a selector. The analysis version is that of the first fix, which was not released without this one.
