# A corrected prefix outranked the typed one

**Found by** an independent model-run test of search answers.

**Symptom** With typos, `stripe*` ranked a short ticket about a strike above the article that has `Stripe`.

**Cause** The typed word had the weight 32 and its correction 1/32, but a prefix's weight is capped at 1, so the ratio was 32.

**Fix** The typed word weighs 1 and its best correction 1/1,024. An excluded repetition of a prefix, as in `stripe* -(strike* x)`, no longer raises its weight to 1.

**Test** `search.TestExactMatchInALongDocumentRanksFirst`, `search.TestExactMatchesOfOneWordRankFirst`.

**Cost** The scores of such queries are 1/32 of what they were. It acts from cluster version 2.
