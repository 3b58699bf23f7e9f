# 8 MB of short identifiers was not searchable within 5 s

**Found by** a model-run test of indexing.

**Symptom** Under `technical`, the text appeared 20 s after its acknowledgment on three busy cores.

**Cause** One worker took 18 s. In a profile, 63% of that was the second pass of [the sections](../analysis-sections.md), which analyzes the joined spellings of hyphenated words.
It interned every part, pair and marker of each spelling, and then used only the whole terms.

**Fix** That pass omits the markers, and the parts after the last whole variant. An earlier part must stay, because it hides a later variant with the same term. The worker now takes 7 s, and no term changes.

**Test** The script, `analysis.TestRespellingsOfSectionsAreAnalyzedWithoutTheirParts`, and `analysis.TestSectionsHaveTheAnalysisOfTheWholeText` for the result.

**Limit** The acknowledgment waits for at most 6.5 s, so the bound still needs a core that indexes a text within 11.5 s. A longer wait would exceed the timeout of a write.

**Cost** None.
