# After a line without an ID, a put's ACL passed an awaited version

**Found by** an independent model-run test of [an earlier fix](grant_of_put_passes_withheld_update.md).

**Symptom** A `set_acl` that awaited version 9 got 424. A put of version 8 with a newer ACL got 200, and everyone read its text.

**Cause** A withheld `set_acl` only closes its register, and the put was compared only with the versions of earlier lines, not with those that they await.

**Fix** The comparison includes both awaited versions.

**Test** `ingest.TestPutAfterAFailureOfAnUnknownDocumentPassesNoHigherVersion`, and the case of this name.

**Cost** Such a put gets 424.

**Still open** This is the third patch of one exemption: a put with an ACL passes a failure whose document is unknown. It still leaks across requests, and with a reused version.
Deleting the exemption would end all of them, but one row without an ID would then withhold the rest of its organization's import.
