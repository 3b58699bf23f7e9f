# A refused edit keeps an import from sending later revocations

**Found by** an independent model-run test of the import's order of batches, which caused it.

**Symptom** With a low disk, a file edited one document in both of its batches, and ended with another document's empty ACL. That line was never sent, and the import exited with 4.

**Cause** A batch waits for an earlier one that shares a document, or [whose ACL its new member must follow](new_member_passes_refused_revocation.md). All later batches wait with it.

**Fix** None. Letting single lines wait instead of batches [leaked, and was reverted](bulk_stages_regressions.md). The revocation is not acknowledged, and without that order a grant exposes redacted text.
Earlier releases also stopped, after `--concurrency` batches. Sending the independent lines of a waiting batch would restore only that distance, and the import cannot tell which non-empty ACLs grant nothing.

**Test** `import_withholds_batch_of_revocations`, an expected failure.

**Not tried** Sending only the deletes and empty ACLs of a waiting batch early. Removals, narrower ACLs and all later batches would still wait,
and a line that passed another with its document and version would change which of them is the conflict.

**Later fix** [Permission changes pass refused edits](../import-order.md), tested by `TestImportOrdersPermissionChangesAroundARefusedEdit`.
