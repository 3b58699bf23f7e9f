# After a line without an ID, a put's ACL passed a withheld update

**Found by** an independent model-run test of [an earlier fix](grant_of_repeated_put_passes_failed_line.md).

**Symptom** A put and its redaction got 424. The same put with a wider ACL got 200, and everyone read the attributes that were to be redacted.

**Cause** The put raised both stored versions, and nothing compared it with the withheld lines.

**Fix** After such a failure, a put with an ACL is withheld if an earlier line of its document has a higher version.

**Test** `ingest.TestPutAfterAFailureOfAnUnknownDocumentPassesNoHigherVersion`, and the case of this name.

**Cost** The router keeps two versions for each later document of that organization in the request.

**Later** The exemption after a line without an `id` [was deleted](../lines-without-id.md), with its unit tests.
