# After `recover`, `restore cancel` lifted a split organization's denials

**Found by** a model-run reading of the fixes to `recover`, and then reproduced on processes.

**Symptom** Only the copyset with the memberships went back to before the activation. After the cancellation, a member of a denied group read 36 of 40 documents.

**Cause** A cancellation empties the closed partitions, and the documents' partitions were open.

**Fix** In a cluster that has been recovered, a cancellation first inspects its partitions. It is refused if an open one with data begins within an organization whose home partition is closed, unless it has erased that organization.
Emptying the open partitions too was rejected, since it would delete acknowledged writes.

**Test** `restore.TestCancellationKeepsTheMembershipsOfOpenDocuments`, and the case of this name, also with `--erase`.

**Cost** If the activation is refused too, the only way on is to erase the organization. The refusal names a key range, since the controller has only the name's hash. After any recovery, a cancellation is accepted only while every partition of its scope answers.

[A later fix](missed_empty_backup_forces_erasure.md) has made that erasure unnecessary.
