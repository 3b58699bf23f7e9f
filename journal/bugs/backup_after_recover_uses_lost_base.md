# A backup after `recover` started from a base with lost writes

**Found by** an independent model-run test of the operator's tools.

**Symptom** A restore of that backup had grants and erasures that the recovery had undone. `backup verify` found nothing.

**Cause** The backup compared the base's history with the map before its cut. The cut then waited for the recovery, and its parent had survived.

**Fix** The commit compares them again, and otherwise continues the previous chain. [A partition takes no cut before the map has the new history](backup_across_recover_omits_document.md), so that check is late enough.

**Test** `backup.TestBackupStartsFromNoBaseThatARecoveryHasOvertaken`, and the case of this name.

**Cost** None.
