# `UserInThe*` missed `isUserInTheGroup`

**Found by** an independent model-run test of recent fixes.

**Symptom** With `identifier_parts`, `stop_english` and a stemmer, an inner prefix that ends with a stop word found nothing. 6ac343d found it. `Items.orde*` likewise missed `orderItems.order_item`.

**Cause** [The stem of the last pair was replaced by the complete parts](stemmed_pair_matches_plural.md), but a stop word has no term, and a part can have another stem than its pair.

**Fix** Without `keep_unstemmed`, a pair keeps its stem if that is longer than the previous part.

**Test** `TestPrefixMatchesAPairThatHasOnlyAStem`.

**Cost** Under such a scheme, `Items.orde*` also finds `itemsOrd`, which has the same stem, as in 954f6d7.
