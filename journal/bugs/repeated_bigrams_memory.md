# Repeated `cjk_bigrams` doubled the tokens

**Found by** an independent model-run test of the search engine.

**Symptom.** With the filter 15 times, a document of 2 KB took 500 MiB.

**Cause.** The pairs of an expanded character share its offset, so each repetition paired them again.

**Fix.** Only the first `cjk_bigrams` of a scheme has an effect. Refusing the scheme would have left stored ones unfixed.

**Test.** `TestRepeatedBigramFilterHasNoEffect`.

**Cost.** Generations with such a scheme get a new analysis version, and are indexed again at the upgrade.
