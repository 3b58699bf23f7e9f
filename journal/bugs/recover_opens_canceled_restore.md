# `recover` opened the data of a canceled restore

**Found by** an independent model-run test of the operator's tools.

**Symptom** The survivor had been down during `restore cancel`. After `recover`, the old backup was served, and a revoked user read a document.

**Cause** A partition opened a scope once its configuration listed the restore as ended, whether or not it had applied the deletions.

**Fix** From cluster version 2 on, a partition records the configuration revision whose work it has finished, and the end of a restore names the revision that it needs. A flag would not do, since an activation that the survivor has finished can be followed by a cancellation that it has missed. The last step of a recovery gives each scope that stays closed a new restore. It repeats a cancellation. After an activation the operator chooses, because the partition can have a part of a backup, and other partitions can have later writes.

**Test** `replica.TestScopeOpensOnlyAfterTheLastWorkOfItsRestore` and `restore.TestScopeThatARecoveryLeavesClosedGetsARestore`.

**Cost** A survivor that has missed an activation needs `restore activate` after `recover`, where it used to open by itself.
