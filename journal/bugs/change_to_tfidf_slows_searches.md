# After a change to TF-IDF, searches are slow until merges end

**Found by** a model-run measurement of [shared indexes](../shared-indexes.md#a-wrong-guess).

**Symptom** 200 searches took over 8 s of CPU time, against 0.13 and 0.24 s after a full build.

**Cause** The new generation shares the segments that were built for BM25.

**Fix** Open: not reached. A full build, which `--full` gives, was [rejected as the default](../search-limits.md).

**Test** The script, an expected failure. Its control makes two full builds.
