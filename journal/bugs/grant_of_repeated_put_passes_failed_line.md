# A put with an ACL passed a failed line of its document

**Found by** the model-run test of clients, in a recorded history of imports.

**Symptom** An attribute update that removed a password was invalid. The next line repeated the stored put with a wider ACL, got 200, and everyone read the password.

**Cause** Such a put was exempt from withholding, since it "replaces both registers". It does not if one of its versions is old. The model drew only rising versions.

**Fix** After a failed line of its own document, it is withheld like any edit. After a line without a readable `id`, it is written only if it raises both versions or neither, which record format 5 decides, and before the finalization the router, with reads.
To withhold it there too would let one such line [withhold nearly a whole import](../withheld-lines.md). The Go client now repeats an invalid line before any refused put with an ACL in its organization.

**Test** `ingest.TestPutThatRepeatsOneRegisterPassesNoFailedLine`, `ingest.TestPutPassesAFailureOfAnUnknownDocumentUnlessItReplacesOneRegister`, the case of this name, and `put_passes_line_without_id_before_finalization`.

**Cost** A corrected put no longer passes its own invalid line in one request. At cluster version 1, a conflict hides its document before any later edit of its record.

**Limit** After a line without a readable `id`, a put still passes if it is newer than the stored document, but older than that line.

**Later** The exemption after a line without an `id` [was deleted](../lines-without-id.md), with its unit tests.
