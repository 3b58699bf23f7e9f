# After 64 removed overrides, only a full build was accepted

**Found by** a model's reading of [shared indexes](../shared-indexes.md).

**Symptom** The 64th generation that moved an override to another organization got 400, and its advice was to index all organizations again.

**Cause** An organization whose override is removed keeps an index of its own, and nothing joined those.

**Fix** Above the limit, the generation shares only its main index. The organizations outside it are indexed again, into one index for each analysis. The layout has no new field, so it acts at once.

**Test** `sharing.TestAccumulatedIndexesAreJoinedWithoutAFullBuild`. It replaces the test of the refusal, which now covers the limit on names.

**Cost** That one build reads the text of every organization that has had an override. Their names still accumulate, and above 128 KiB a full build is required.
