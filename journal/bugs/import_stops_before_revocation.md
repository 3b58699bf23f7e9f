# An import never sent a revocation behind 64 MiB of refused edits

**Found by** an independent model-run test of imports under overload.

**Symptom** While the cluster refused every put, the import stopped reading at its memory limit, and exited with 4 before the revocation at the end of its file.

**Cause** A later line could pass a refused edit only by awaiting it, so every such edit had to stay in memory.

**Fix** After a minute of 429, the import drops its refused edits and keeps only their scopes, which are bounded. It reads on, and their dependents are [withheld](../withheld-lines.md), so they still revoke. The checkpoint stays before the first dropped edit. Spilling edits to disk was rejected: a membership change must still name each one. Reading ahead from the first stall was rejected too, since it would close registers during every slow import.

**Test** `transfer.TestRevocationFollowsAnyAmountOfRefusedRecords`.

**Cost** The revocation still waits for that minute. A failing import now reads its files to the end before it exits, and a pipe for another minute.
