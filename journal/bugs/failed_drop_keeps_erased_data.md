# A drop whose deletion failed was not retried

**Found by** an independent model-run test that checked recorded requests under disk faults.

**Symptom.** A node had no free file descriptor during a drop. The generation's files stayed, and kept the terms of an organization that was erased later.

**Cause.** `deleteGenerations` only logged the error, and an erasure visits only open generations.

**Fix.** The replica retries every second, also for the generations of a lost history. A retry skips a generation that is open again, and ends with the replica.

**Test.** `replica.TestFailedDropIsRetriedUnlessTheGenerationReturns`.

**Cost.** A retry delays the partition's writes while it deletes files.
