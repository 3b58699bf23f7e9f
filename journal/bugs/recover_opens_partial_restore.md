# `recover` opened a part of a backup

**Found by** an independent model-run test of the operator's tools.

**Symptom** The survivor had stopped between a document and the membership that denies it. After `recover`, the restore was active and the denied user found the document.

**Cause** That of [the canceled restore](recover_opens_canceled_restore.md).

**Fix** The same. The partition stays closed, and `restore status` says why.

**Test** `replica.TestScopeOpensOnlyAfterTheLastWorkOfItsRestore`.

**Cost** An operator could still open it with `restore activate`, until [a later fix](activation_opens_partial_backup_after_recover.md).
