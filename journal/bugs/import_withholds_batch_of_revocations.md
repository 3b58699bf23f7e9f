# A refused edit keeps an import from sending later revocations

**Found by** an independent model-run test of the import's order of batches, which caused it.

**Symptom** With a low disk, a file edited one document in both of its batches, and ended with another document's empty ACL. That line was never sent, and the import exited with 4.

**Cause** A batch waited for an earlier one that shared a document, or [whose ACL its new member must follow](new_member_passes_refused_revocation.md). All later batches waited with it.

**Fix** Single lines wait, and only for the unfinished lines that they depend on. The others are sent, up to `--concurrency` batches ahead as in earlier releases.
Once a request has failed, a delete or an empty ACL waits for no such line.

**Test** `TestOnlyDependentLinesWaitForARefusedBatch`.

**Cost** A batch with waiting lines takes several requests.

**Open** The import cannot tell whether a removal lifts a deny, or whether a non-empty ACL grants access. So a `set_acl` waits for an earlier batch's line of its document,
a removal for a waiting line that may hide a document, and both for an unfinished membership that follows an edit and its ACL or a waiting line. `import_withholds_revocation_after_member` is an expected failure.
