# A corrected word found no synonyms

**Found by** earlier work on typo correction, which listed it as a known issue.

**Symptom** `laptpo` reported `laptop` as its correction, but missed `notebook`.

**Cause** Corrections were applied after the synonyms.

**Fix** The parser substitutes the suggestion first. In a split organization, the home partition then records the sets again (`Expansion.renews_synonyms`).

**Test** `search.TestTyposFindWhatTheCorrectedQueryFinds`, `search.TestTyposKeepTheHitsOfTheTypedAndTheCorrectedQuery`, `e2e.TestExpandedQueriesAgreeInWholeAndSplitOrganizations`.

**Cost** One more round in a split organization, only if the suggestion changes the sets that apply. It acts from cluster version 2.
