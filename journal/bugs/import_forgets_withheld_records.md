# An import forgot which records it had withheld

**Found by** the model-run test of clients.

**Symptom** After one record without an ID and 100,000 withheld ones, a put exposed attributes whose redaction had been withheld.

**Cause** Beyond `maxScopeCount`, a failure counts as one without a readable ID, and a put with an ACL was exempt from those.

**Fix** [The exemption is deleted](../lines-without-id.md).

**Test** The case of this name.

**Cost** None.
