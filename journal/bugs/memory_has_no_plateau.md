# Memory kept growing under edits

**Found by** model-run [measurements behind a paused build](../overload.md).

**Symptom.** A node's anonymous memory rose for as long as it was measured, while its Go heap did not.

**Cause.** In a build with cgo, which `go install` makes wherever there is a C compiler, Pebble's memtables and cache come from malloc. glibc gives each thread an arena, which keeps
its own peak. After 12 million edits, twelve arenas held 205 MiB for a budget of 80 MiB. Release builds have no cgo.

**Fix.** A node starts with `MALLOC_ARENA_MAX=2` and a fixed `MALLOC_MMAP_THRESHOLD_`, which returns each memtable to the kernel. An operator's values are kept.

**Test.** `TestNodeStartsWithBoundedMallocArenas`. These are the peaks of one minute in MiB, from one run each of one node with 2 cores, 20,000 documents and a paused build. The step
after 4 million edits is the analyzer's table of words reaching its limit.

| Million edits | 2 | 4 | 6 | 10 | 13 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 194 | 228 | 284 | 349 | 382 | |
| After | 199 | 202 | 244 | 256 | 256 | 263 |

The second run ended after 18 million edits at 266 MiB.

**Cost.** Threads share two arenas; not measured.
