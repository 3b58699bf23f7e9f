# The cancellation that `recover` repeats deleted the memberships beside later documents

**Found by** an independent model-run test of [the previous fix](cancel_after_recover_lifts_denial.md).

**Symptom** A restore was canceled, and a second one activated. The survivor of the memberships' copyset had missed the cancellation. After `recover`, a member of a denied group read 18 of 40 documents.

**Cause** Only a requested cancellation checked for open documents, and not one that the controller [repeats](recover_opens_canceled_restore.md).

**Fix** The controller makes the same check, and otherwise leaves the scope closed with a failure.

**Test** `restore.TestRepeatedCancellationKeepsTheMembershipsOfOpenDocuments`, and the case of this name.

**Cost** One more inspection for each closed organization. The only way on from that failure is to erase the split organization.

[A later fix](missed_empty_backup_forces_erasure.md) has made that erasure unnecessary.
