# After a text of several sections, the passages of another long text panicked

**Found by** an independent model-run test of the fixes for memory.

**Symptom** Two documents of under 300 KB made searches with `passages` panic in their handlers and get 503. It was a regression of [analysis in sections](../analysis-sections.md), and in no release.

**Cause** A field assumed that its three token slices have one capacity. Sections built them with different ones, and the field was reused from a pool. The tests had used a new field for each text.

**Fix** When a field grows, the other two slices get at least the capacity of the one that it tests.

**Test** `analysis.TestFieldOfSectionsCanBeReused`.

**Cost** None.
