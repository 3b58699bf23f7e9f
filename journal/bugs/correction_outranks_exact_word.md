# Under `or`, a correction outranked the typed word

**Found by** earlier work on typo correction, which listed it as a known issue.

**Symptom** `form zzz` ranked a short document with `from` above a long one with `form`.

**Cause** Among optional words, the best correction weighed 1/8 of the typed word, which a difference in length outweighs.

**Fix** It weighs 1/1,024 there too.

**Test** `search.TestExactMatchInALongDocumentRanksFirst`, `search.TestExactMatchesOfOneWordRankFirst`.

**Cost** nDCG@10 of correct queries with `typos` falls by 0.0004 on Cranfield: see [the rules of queries](../query-rules.md). It acts from cluster version 2.
