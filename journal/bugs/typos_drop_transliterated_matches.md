# Typo correction lost the other spellings of a word

**Found by** an independent model-run test of public bug reports.

**Symptom** With `typos`, `Müller` no longer found `Mueller`, and suggested `fuller`.

**Cause** Only the first spelling was counted, so the word seemed absent, and the best candidate replaced all its spellings.

**Fix** The count is of the documents with any spelling of one term. Spellings that it does not cover, such as the parts of an identifier, always stay in the query.

**Test** `search.TestTyposFindWhatTheCorrectedQueryFinds`, `search.TestTyposKeepTheHitsOfTheTypedAndTheCorrectedQuery`.

**Cost** It acts from cluster version 2.
