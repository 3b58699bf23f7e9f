# `INC-1*` took quadratic time

**Found by** an independent model-run test of the search engine.

**Symptom.** One document that listed 400,000 IDs made the query end in 503.

**Cause.** Each completion decoded all positions of `inc` in the document again. Each hit then visited all completions again to locate its snippet.

**Fix.** `visitCompleted` finds the complete tokens of many documents once, and then looks each position of a completion up among them. All hits of a segment
are located in one such pass.

**Test.** `TestWordWithPrefixTakesLinearWork` bounds the checkpoints.

**Cost.** The complete tokens are now decoded in every candidate, also one without a completion.
