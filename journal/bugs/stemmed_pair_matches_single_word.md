# `Model-S*` found every document with `model`

**Found by** an independent model-run test of the fixes to the clients and the search engine.

**Symptom.** Under `technical`, `user_s*` found `the user left`, and `-user_s*` excluded it.

**Cause.** A prefix also matches its stem. The stem of the joined pair `users` is the term of its first part.

**Fix.** The pair has no stem if that equals the previous part's term, or is a prefix of that part.

**Test.** `TestPrefixDoesNotMatchItsFirstPartAlone`.

**Cost.** None.
