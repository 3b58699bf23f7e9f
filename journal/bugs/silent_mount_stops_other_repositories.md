# One silent mount stopped the backups to every other directory

**Found by** the model-run test of the operator's tools.

**Symptom** After 256 abandoned calls to one directory, `backup create` failed in an intact one.

**Cause** All directories shared the slots that bound the blocked threads.

**Fix** Each repository has 256 slots, and the process 4,096.

**Test** `repository.TestBlockedCallsOfOneRepositoryLeaveSlotsToAnother`, and the case of this name.

**Cost** Sixteen silent repositories can block 4,096 threads, and then stop the others.
