# `verify` missed a missing erasure record

**Found by** an independent model-run test of backups.

**Symptom** It exited with 0, and a restore of an earlier backup reopened the organization.

**Cause** Records are found only by a listing.

**Fix** Every name in a backup's `erased_orgs` needs a record from that sequence on. Otherwise the earlier backups do not count as restorable.

**Test** `backup.TestVerificationCountsOnlyBackupsWithTheirErasures`.

**Cost** A missing record of `backup erase` has no manifest, and stays unnoticed.
