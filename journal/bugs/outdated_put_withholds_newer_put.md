# The error of a withheld put named a line that had succeeded

**Found by** an independent model-run test of the fixes to writes.

**Symptom** After a line without an `id`, version 8 was written, a redelivered version 7 was withheld, and so was version 9, "after line 2, which has failed".

**Cause** A patch of the exemption for puts with an ACL recorded the higher version's line as a failure.

**Fix** [The exemption is deleted](../lines-without-id.md). All three puts follow the invalid line, and name it.

**Test** The case of this name. It had required the exemption, and now requires the right line in each error, and that the corrected request succeeds.

**Cost** Version 8 is withheld too.
