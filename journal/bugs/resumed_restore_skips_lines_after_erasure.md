# A resumed restore skipped lines after an erasure

**Found by** an independent model-run test of open leads.

**Symptom** A restore became active with 650 to 1,795 of 24,000 revocations missing.

**Cause** A line's index included the lines sent from earlier chunks. After an erasure had emptied some, a new controller numbered the next chunk lower than its paused predecessor's running call. Partitions dropped unseen lines, and counted others twice.

**Fix** From cluster version 2 on, the index is the chunk's number and the line's position, and only `complete_index` has the count. The numbering is part of the upload's fingerprint, so the two never mix. The list of erasures had the same flaw, and now takes its indexes from its length, which only grows.

**Test** `backup.TestLineIndexesDoNotDependOnErasedLines`.

**Cost** An upload that runs during the finalization starts again.
