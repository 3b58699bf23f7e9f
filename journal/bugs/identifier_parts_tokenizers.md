# `identifier_parts` missed `get_user_id` under two tokenizers

**Found by** an independent model-run test of the search engine.

**Symptom.** With `unicode` or `whitespace`, `getUserId` did not find `get_user_id`.

**Cause.** A pair was a byte range of the token, so it included the underscore.

**Fix.** A pair is the concatenation of its parts, with `_` only between two numbers.

**Test.** `TestSpellingsOfAnIdentifierFindEachOther`.

**Cost.** Generations with `identifier_parts` get a new analysis version, and are indexed again at the upgrade.
