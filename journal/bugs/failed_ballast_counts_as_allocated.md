# A ballast whose allocation had failed counted as allocated

**Found by** a model's review of the code against the kernel's contracts.

**Symptom** After one `EINTR` from `fallocate`, a node ran without a ballast until its next start. The same failure ended the reservation of a freed one.

**Cause** The size was recorded before the call, so that a filesystem without preallocation would not be asked every 2 s.

**Fix** The size is recorded after a success. Only `errors.ErrUnsupported` is final.

**Test** `diskspace.TestFailedAllocationIsRepeatedUnlessItIsUnsupported` and `TestFailedAllocationKeepsTheReservation`.

**Cost** None.
