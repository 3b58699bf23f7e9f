# A part of a folded character had an empty highlight

**Found by** an independent model-run test of open leads.

**Symptom** Under `[fold_unicode, split_identifiers]`, `1` highlighted no byte of `½Cup`.

**Cause** All bytes of a folding map to the character's start, so a part that ends within it has an empty range.

**Fix** A highlight has at least one character. The tokens' offsets, which `POST /v1/analyze` shows, stay: segments store them, so a change would need a new filter name.

**Test** `search.TestPartOfAFoldedCharacterHighlightsThatCharacter`.

**Cost** None.
