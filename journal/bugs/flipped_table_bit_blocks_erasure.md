# One flipped bit in a table blocked an erasure

**Found by** an independent model-run test of storage.

**Symptom** With one node down, the scrub's compaction on another met a damaged block 70 times a second, and the erased attributes stayed.

**Cause** Only a request's read tried the parity. The verifier waited until no majority needed the node.

**Fix** A compaction, the verifier and the check before a snapshot all repair the table and continue. A compaction that meets damage beyond repair waits 1 s.

**Test** `TestBackgroundReadersRepairTable`.

**Cost** A node keeps its identity after such a repair, so only the log shows that its disk has failed once.
