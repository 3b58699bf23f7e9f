# Ranking omitted a very repetitive best hit

**Found by** an independent model-run test of the search engine.

**Symptom.** A body of four million zeros was on no page of `0 OR null`, although it scored highest.

**Cause.** A chunk's bound was a `float32` sum with one increment for each occurrence, and rounding put it below the score.

**Fix.** Chunks are summed in `float64`, and a document's bound rises once for each term.

**Test.** `TestRepetitiveDocumentIsRanked`.

**Cost.** The chunk sums take twice the memory.
