# A failed planned move ended the following

**Found by** an independent model-run test of the fixes for backups.

**Symptom** After `restore URL --backup 2 --activate` had failed, the standby loaded nothing, and a later `restore activate` opened backup 1.

**Cause** That command replaced the source by one that does not follow.

**Fix** From cluster version 2 on, it is a promotion to the named backup. Before that, a controller of the previous release would open such a standby after any error.

**Test** `e2e.TestStandbyOpensWithAnOlderBackupOnlyOnRequestOrWithoutItsRepository`.

**Cost** None.
