# Before the finalization, a put below an attribute update passed a line without an ID

**Found by** an independent model-run test of [an earlier fix](grant_of_repeated_put_passes_failed_line.md).

**Symptom** A narrowing ACL without an `id` got 400, and everyone read the new text behind it.

**Cause** The router reads only the higher of the text's and the attributes' versions, so the put seemed to raise nothing.

**Fix** At cluster version 1, such a put is written only if it raises both versions.

**Test** `ingest.TestPutPassesAFailureOfAnUnknownDocumentUnlessItReplacesOneRegister`, and the case of this name.

**Cost** A repeated put gets 424 there instead of `duplicate`.

**Later** The exemption after a line without an `id` [was deleted](../lines-without-id.md), with its unit tests.
