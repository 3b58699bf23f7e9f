# After `recover`, `restore activate` opened a split organization without its memberships

**Found by** a model-run reading of the fixes to `recover`, and then reproduced on processes.

**Symptom** The survivor of the memberships' copyset had missed the upload. Only `restore status` warned, and after `restore activate` a member of a denied group read the documents.

**Cause** The controller allowed the activation of any closed partition without a partial upload, whatever the other partitions of its organization had.

**Fix** When it adopts a closed scope, the controller counts the uploads that each partition has missed. If the home partition of a split organization has missed more than a partition with its documents, the scope can only be canceled.

**Test** `restore.TestOutdatedMembershipsCannotBeActivatedAfterARecovery`, and the case of this name.

**Cost** If those documents are open, [the cancellation is refused too](cancel_after_recover_lifts_denial.md), and the only way on is to erase the organization.
The rule also refuses if the missed upload changed no membership, or was abandoned: the map does not record which uploads were committed.
A survivor that has missed the whole restore was [not detected](recover_opens_memberships_that_missed_restore.md).

[A later fix](missed_empty_backup_forces_erasure.md) has made that erasure unnecessary.
