# Text that was refused with `org_erased` stayed in the logs

**Found by** an independent model-run test of storage.

**Symptom.** A put after the scrub got 410, and its body was in the log of all three nodes 90 s after a repeated erasure.

**Cause.** Only apply refused the write. Neither that nor a duplicate erasure requested a scrub.

**Fix.** The leader leaves such operations out of the record. One that races with the erasure, and a duplicate erasure, schedule the purge again, which
ends in a scrub.

**Test.** `TestWriteToErasedOrgReachesNoFile` and `TestRecordAfterErasureRequestsAnotherScrub`.

**Cost.** One map lookup for each operation.
