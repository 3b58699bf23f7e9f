# `title_boost` let a correction outrank an exact match

**Found by** a model-run test of [the rules of queries](../query-rules.md) under random schemes.

**Symptom** Under a `title_boost` of 1,000, the title `from` ranked above the body `form and more words` for `form`. Under 0.001, so did a body above a title.

**Cause** A correction weighed 1/1,024 of the typed word in the same field, and the boost is a factor of up to 1,000 between the fields.

**Fix** The weights of corrections, and of the other words beside a required exact one, are multiplied by the lighter field's weight relative to the heavier one's, at least 0.001.

**Test** `search.TestExactMatchesRankFirstUnderAnyTitleBoost` and `search.TestTitleBoostLetsNoOtherWordOutweighARequiredExactWord`.

**Cost** It acts from cluster version 2. The presets have a `title_boost` of 1, so their scores are unchanged. Under a boost of 0, a word that is only in a title scores 0, and so cannot rank first.

**Failed attempt** Without the lower limit, a boost of 1e-60 took weights below the engine's `minBound`, which gave wrong boosts and lost hits.
