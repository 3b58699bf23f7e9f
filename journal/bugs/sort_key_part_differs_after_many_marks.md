# A part of a sort key differed from the whole key after many combining marks

**Found by** a model-run test of open leads.

**Symptom** For a text with a long run of marks that have weights, such as Tibetan vowel signs, the column by which a page is selected disagreed with the order of the keys.

**Cause** A part is computed from a prefix of the text, and the collator moves a mark before any number of earlier ones.

**Fix** The prefix does not end within a run of marks.

**Test** `attribute.TestKeyPartsOfLongTextsEqualThoseOfTheWholeKey`, which has such runs now, and also passed with 100,000 texts.

**Cost** It acts from cluster version 2. No whole key, and so no cursor, changes.
