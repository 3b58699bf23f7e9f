# An import that changed ACLs used up the disk reserve

**Found by** an independent model-run test of full disks.

**Symptom.** With 240 MiB free, an import that moved 8,000 tickets to another group filled all disks. Revocations and deletes then got 503.

**Cause.** A refused put whose ACL revokes access is repeated in the class of permission changes, which passed every check of the disk. This was a regression of that fix.

**Fix.** Replicas report a further level, under a quarter of the reserve. Unless a majority is above it, the leader refuses records of that class that have a put.
The router then repeats the lines without text that shared such a record.

**Test.** `TestRevokingPutsLeaveAQuarterOfTheReserve` and `TestRefusedRevokingPutFailsNoLineWithoutText`.

**Cost.** On such disks, a revocation needs `set_acl`.
