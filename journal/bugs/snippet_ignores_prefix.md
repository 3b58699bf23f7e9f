# A snippet ignored the prefix beside a word

**Found by** an independent model-run test of search answers.

**Symptom** `printer toner*` showed the first `printer`, and not the sentence with both.

**Cause** The anchor was chosen from the positions of terms alone.

**Fix** After ranking, the completions' positions in each hit's chunk are read, and the anchor is chosen again. Using only the best-scoring completion would be cheaper, but that need not be the one beside the word.

**Test** `search.TestSnippetShowsTheMostQueryWords`.

**Cost** A query with a prefix and anything else visits the completions once more in the segments of its hits. For a word and a prefix of 1 to 6 letters on 20,000 synthetic documents, the engine answered 2,528 to 2,659 queries for each CPU second, against 3,193 to 3,632 before (three alternating runs, with a temporary kind of query in `BenchmarkSearch`). During an upgrade, the two releases can show different snippets for it.
