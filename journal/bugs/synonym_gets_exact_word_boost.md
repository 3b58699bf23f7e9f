# A synonym got the whole `exact_word_boost`

**Found by** an independent model-run test of search properties.

**Symptom** `laptop` ranked `notebooks` above `laptops`.

**Cause** The share skipped a word whose stem the document lacks, and was then 1.

**Fix** A variant's term counts as inexact, with its own weight. Counting it with the typed word's weight, as first proposed, would lower a document's score for also having a correction that weighs 1/1,024.

**Test** `search.TestRareSynonymRanksBelowTheTypedWord`, `search.TestTicketQueriesMatchReference`.

**Cost** It acts from cluster version 2.
