# Many failed lines ended the withholding in a bulk request

**Found by** the model-run test of clients.

**Symptom** After a line without an ID and 100,000 failed ones, a put with an ACL passed a failed line of its document.

**Cause** Beyond `maxScopeCount`, a failure counts as one without a readable ID, and a put with an ACL was exempt from those.

**Fix** [The exemption is deleted](../lines-without-id.md).

**Test** The case of this name.

**Cost** None.
