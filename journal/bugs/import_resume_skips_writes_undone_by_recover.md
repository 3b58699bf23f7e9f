# An import reported records as applied that `recover` had undone

**Found by** an independent model-run test of the clients.

**Symptom** After a lost majority and `recover`, `import --resume` exited with 0, and a document that its first record had revoked was readable.

**Cause** The checkpoint named the cluster, whose ID a recovery keeps. A running import could outlast a recovery too.

**Fix** `/readyz` reports the `history_id`. The checkpoint has it, and the import compares it when it resumes and at its end.

**Test** `TestImportFailsAcrossARecovery`, `TestReadinessReportsTheHistoryOfTheFeed`.

**Cost** Two more requests for each import. A checkpoint of an earlier version starts from the beginning.
