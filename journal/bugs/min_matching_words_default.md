# `min_matching_words: 1` differed from its absence

**Found by** an independent model-run test of the search engine.

**Symptom.** Sending the default lost hits beside a phrase or a stop word, and 2 was satisfied by one word beside a stop word.

**Cause.** `RequireWords` ran only if the field was present, and dropped stop words.

**Fix.** 1 is the same as no field, and every distinct bare word counts.

**Test.** `TestMinWordCountOfOneIsTheDefaultAndStopWordsCount`.

**Cost.** Two stop words now satisfy a minimum of 2.
