# A cancellation that a second `recover` interrupted deleted the memberships of open documents

**Found by** an independent model-run test of [the previous fix](cancel_after_recover_lifts_denial.md).

**Symptom** The memberships' copyset failed during an accepted cancellation, and went back to before the activation. The cancellation then emptied it, and a member of a denied group read the documents of a third copyset.

**Cause** The partitions were inspected only when the cancellation was requested, and it covers every closed partition of its scope.

**Fix** A new recovery ends a cancellation without an upload, as it does [an undecided restore](second_recover_opens_partial_backup.md), and leaves its scope closed. The controller repeats the cancellation only if all closed partitions belong to a canceled restore. Until then, a recovered partition refuses the configuration with that cancellation.

**Test** `restore.TestSecondRecoveryRepeatsACancellationOnlyForItsOwnPartitions`, `replica.TestRecoveredPartitionRefusesRestoreOfEarlierRecovery`, and the case of this name.

**Cost** A scope with both kinds of partition cannot be activated, since some are partly deleted. If its cancellation is refused too, the only way on is to erase the split organization.

[A later fix](missed_empty_backup_forces_erasure.md) has made that erasure unnecessary.
