# `verify` called unrestorable backups intact

**Found by** an independent model-run test of backups.

**Symptom** With a damaged erasure record, it printed "3 of 3", although no restore could finish.

**Cause** That damage was attributed to no backup.

**Fix** A backup counts only if all records from its chain's start on are intact. A manifest's `erased_orgs` cannot stand for a record, since it lacks the names of `backup erase`.

**Test** `backup.TestVerificationCountsOnlyBackupsWithTheirErasures`.

**Cost** None.
