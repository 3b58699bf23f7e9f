# A second `recover` let `restore activate` open a part of a backup

**Found by** a model-run reading of the fixes to `recover`, and then reproduced on processes.

**Symptom** The first recovery listed a restore to activate. The second took the memberships back to the middle of the upload, and after the activation a denied user read all 40 documents.

**Cause** The running restore replaced that partition's state, including the unfinished upload, before any inspection.

**Fix** A new recovery moves such a restore to the ended ones without opening its scope, so the usual inspection sees every closed partition. Until then, a recovered partition refuses a configuration that has the restore.
A scope whose partitions are in restores with different outcomes can only be canceled. No stored state changes, so this acts at cluster version 1 too.

**Test** `restore.TestSecondRecoveryInspectsAnUndecidedScopeAgain`, `control.TestOnlyANewRecoveryReleasesARepeatedActivation`, `replica.TestRecoveredPartitionRefusesRestoreOfEarlierRecovery`, and the case of this name.

**Cost** `restore status` lists the replaced restore as active, beside its successor.
