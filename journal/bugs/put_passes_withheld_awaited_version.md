# After a line without an ID, a put's ACL passed an awaited version

**Found by** an independent model-run test of [an earlier fix](grant_of_put_passes_withheld_update.md).

**Symptom** A `set_acl` that awaited version 9 got 424. A put of version 8 with a newer ACL got 200, and everyone read its text.

**Cause** A withheld `set_acl` only closes its register, and the put was compared only with the versions of earlier lines, not with those that they await.

**Fix** The comparison includes both awaited versions.

**Test** `ingest.TestPutAfterAFailureOfAnUnknownDocumentPassesNoHigherVersion`, and the case of this name.

**Cost** Such a put gets 424.

**Later** This was the third patch of one exemption, which [is now deleted](../lines-without-id.md).
