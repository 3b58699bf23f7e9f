# After a change to TF-IDF, searches are slow until merges end

**Found by** a model-run measurement of [shared indexes](../shared-indexes.md#a-wrong-guess).

**Symptom** 200 searches took over 8 s of CPU time, against 0.13 and 0.24 s after a full build.

**Cause** The new generation shares the segments that were built for BM25.

**Fix** Such a change no longer shares the index. On 4 GB, short queries took 27 ms in place of 0.4, so a busy organization would be overloaded before its rewrites ended.
Those cost about 2.5 ns a byte on each of three replicas, and a build costs 8 to 15 once. A tighter bound is impossible for frequent terms, since a high BM25 impact can come from a chunk of any length.
A rollback to TF-IDF still meets the segments that merges have rewritten for BM25 meanwhile.

**Test** The script, and `TestTFIDFSharesNoIndexOfBM25`.
