# Correcting the first of two invalid puts exposed its restricted text

**Found by** an independent model-run test of writes and permissions.

**Symptom** Invalid put 8 added a password and restricted the ticket, invalid put 9 removed it, and a `set_acl` restored the readers. After only put 8 was corrected, they read the password.

**Cause** The failed ACL was not written, so the last one equaled the stored lists and awaited nothing. It then superseded the corrected put's ACL.

**Fix** The `set_acl` is [withheld](../withheld-lines.md), so the corrected put's own ACL applies. The script's setup now expects 424 for it.

**Test** `e2e.TestFailedLinesExposeNothingAndTheirCorrectionsConverge`, `ingest.TestWithheldLinesOnlyRevoke`.

**Cost** That of [withholding](../withheld-lines.md#cost).
