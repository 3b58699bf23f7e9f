# The presets lost hits that `simple` finds

**Found by** an independent model-run test of the search engine.

**Symptom.** `C#*` missed `C#Developer`. Prefixes of only tatweel or marks, or within a decomposed syllable, found nothing, and neither did `⚠️`. Khmer words
joined by U+200B missed the same words with a space.

**Cause.** The query used the name or bigram alone. Folding did not preserve those prefixes. `words` dropped emoji.

**Fix.** Queries get the plain tokens as an alternative. `fold_unicode` adds a variant for each prefix that it would lose, with a final `*` so that no whole
word matches it. An emoji with a modifier is a token.

**Test.** `TestPresetsFindWhatSimpleFinds`. The property tests of the presets now try a prefix at every rune.

**Cost.** Decomposed Hangul has several more variants for each syllable. Generations with `words` or `fold_unicode` get a new analysis version, and are indexed
again at the upgrade.
