# One storage error promoted a standby to an older backup

**Found by** an independent model-run test that followed a design review.

**Symptom** A listing broke in mid-body during a planned promotion. The standby opened at backup 1 with exit code 0, and a revoked document was readable.

**Cause** Both the lookup of the latest backup and the loader took any error for a lost repository.

**Fix** See [when a standby opens](../promotion.md).

**Test** `e2e.TestStandbyOpensWithAnOlderBackupOnlyOnRequestOrWithoutItsRepository`, `backup.TestPromotionIsRefusedWhileAnyNodeReadsTheRepository` and `backup.TestRepeatedPromotionWaitsForTheLatestBackup`.

**Cost** Failover scripts must handle exit code 3.
