# A cursor of 954f6d7 skipped hits after the upgrade

**Found by** an independent model-run test of recent fixes.

**Symptom** The second page had no hits and no cursor, although half of the hits remained.

**Cause** [An emoji no longer counts as a token](emoji_selector_breaks_phrase.md), which changes scores, but `cursorVersion` had not risen.

**Fix** It is 4.

**Test** `TestCursorOfAnEarlierVersionIsGone`.

**Cost** A cursor from before the upgrade gets 410.
