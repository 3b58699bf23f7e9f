# A suggested stop word was required

**Found by** an independent model-run test of search answers.

**Symptom** `printer wiht jam` reported `printer with jam`, but had none of its hits.

**Cause** Corrections were applied after the stop words were dropped.

**Fix** The parser substitutes the suggestion first. If documents have the typed word, it stays in the query for their scores, but is optional.

**Test** `search.TestTyposFindWhatTheCorrectedQueryFinds`, `search.TestTyposKeepTheHitsOfTheTypedAndTheCorrectedQuery`.

**Cost** It acts from cluster version 2.
