# `file_se*` found every document with `files`

**Found by** an independent model-run test of the search engine.

**Symptom** Under `technical`, `user-ser*` found `all users`, and `-file_se*` excluded `the files are gone`.

**Cause** The stem of the pair `filese` is the unstemmed variant of `files`. [The earlier fix](stemmed_pair_matches_single_word.md) dropped only a stem within the first part.

**Fix** The prefix of a pair never matches by a stem that does not start with it. The complete parts are an alternative instead, so `user_names*` still finds `userName`.

**Test** `TestStemOfAPairNeedsItsLastPart`.

**Cost** `user_names*` no longer finds the single word `username`, like `user_names`.
