# A lone hyphen made `OR` a required word

**Found by** an independent model-run test of query analysis.

**Symptom.** `backup - OR restore` had no hits.

**Cause.** The hyphen was an empty exclusion, beside which `OR` is a word.

**Fix.** A hyphen before whitespace is text.

**Test.** `TestLoneHyphenIsNoExclusion`.

**Cost.** None.
