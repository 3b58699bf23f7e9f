# A repetitive phrase held query slots for minutes

**Found by** an independent model-run test of the search engine.

**Symptom.** A phrase of 8,000 zeros on a text of `0,1,0,1,…` kept nodes computing long after its request had ended, and other organizations got 503.

**Cause.** The highlighter tested every text token against every offset of the phrase, and each test walked the phrase. It had no checkpoint. Locating a
completion could also loop without one.

**Fix.** `occurrenceFinder` intersects shifted bitmaps of positions, in phrase length times text length divided by 64. Snippets and titles count their work and
pass checkpoints. Phrase matching switches to the same bitmaps after 16,384 cursor steps.

**Test.** `TestHighlightingARepetitivePhraseIsBoundedAndInterruptible`.

**Cost.** Not measured by itself.
