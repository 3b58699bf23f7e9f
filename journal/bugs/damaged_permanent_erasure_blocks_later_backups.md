# One damaged record of `backup erase` made every later backup unrestorable

**Found by** an independent model-run test of the fixes for backups.

**Symptom** No full backup helped, and the owner could not replace the record.

**Cause** [That record](former_primary_backs_up_erased_org_again.md) applies to all backups.

**Fix** Its name has the hash of its organization, which the same command's numbered record supplies. The owner's `backup erase` also rewrites an existing one.

**Test** `repository.TestDamagedPermanentErasureTakesItsNameFromANumberedRecord`.

**Cost** While it is damaged, each read of the records reads all of them.
