# The explanation of 8 MB of Base64 got 503

**Found by** a model-run test of memory.

**Symptom** Under `technical`, the router ran into its timeout.

**Cause** It indexed all of the text's terms for the score, and then analyzed the text again for the parts: 10.8 s of CPU time on a busy machine, against 3.7 s for one analysis.

**Fix** One analysis serves both, and keeps only the terms of a long text that the query can read. It also ends with the request.

**Test** `search.TestExplanationIndexesOnlyTheQuerysTermsOfALongText` and `search.TestExplanationOfALongTextHasTheScoreOfSearch`.

**Cost** If the query matches millions of words of one text, that analysis is abandoned, and the explanation takes the earlier two after it.
