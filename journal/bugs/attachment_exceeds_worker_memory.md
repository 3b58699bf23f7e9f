# One ticket with a Base64 attachment was never indexed on a node of 1 GiB

**Found by** an independent model-run test of storage.

**Symptom** Every worker grew to 970 MiB and was killed. The organization stayed stale, and its puts got 429.

**Cause** A document was analyzed and inverted as a whole, with one vocabulary for its millions of terms. A build's worker also kept all segments of its unit until the end.

**Fix** Such a text is [analyzed in sections](../analysis-sections.md), whose sorted runs are merged into the same segment as before. A batch of many smaller texts is cut into runs too. A worker writes each segment of a unit as soon as it is finished.

**Test** `analysis.TestSectionsHaveTheAnalysisOfTheWholeText`, `analysis.TestSectionsAreBoundedWhateverSeparatesTheTokens` and `segment.TestSegmentFromRunsEqualsThatFromOneVocabulary`.

**Cost** The first section is analyzed twice.
