# A row that changes with valid checksums serves a revoked document

**Found by** a model-run test with an injected change.

**Symptom** A user's name is replaced in a stopped node's table, and the block's checksum is computed again. The revoked user finds the ticket until the next audit.

**Cause** Only the [periodic audit](../periodic-audit.md) compares the rows of replicas.

**Fix** Open: not reached. The fault model excludes such a writer, and [four options were rejected on paper](../replication-limits.md#a-row-that-changes-without-a-record).

**Test** The script, an expected failure. Its control leaves the checksum invalid, as a disk fault would, and nothing leaks.
