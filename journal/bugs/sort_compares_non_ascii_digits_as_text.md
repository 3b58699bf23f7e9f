# Only ASCII digits sorted as numbers

**Found by** an independent model-run test of public bug reports.

**Symptom** `会議室１０` sorted before `会議室２`.

**Cause** Only runs of ASCII digits got their length as a prefix.

**Fix** Every decimal digit is mapped to ASCII first, and every letter to lower case, since the collator lacks the Georgian capitals. Cached key columns are kept apart by version.

**Test** `attribute.TestSortKeysFollowValueOrder`, `attribute.TestVersion1KeysCompareOtherDigitsAsText`, `listing.TestRandomRequestsMatchReference`.

**Cost** One copy of each text that is not ASCII. It acts from cluster version 2.
