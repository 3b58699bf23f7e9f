# One corrupt log with a torn tail and a reboot of all nodes stopped the cluster

**Found by** a review, and reproduced by an independent model-run test of storage.

**Symptom.** The two intact replicas waited for the corrupt identity until `recover`.

**Cause.** `Salvage` took any damaged tail for a gap, and so reported no group's end. A power loss often leaves such a tail.

**Fix.** `Salvage` accepts a tail that holds only zeros and a part of one record.

**Test.** `changelog.TestSalvagedLogAnswersProofUnlessAWriteMayBeLost` and `TestTornTailBeforeTheMarkIsNotSalvaged`.

**Cost.** A log that is unreadable, or whose tail has other damage, still needs `recover` after such a reboot: that state equals one in which a write is lost.

**Failed attempts.** The first fix accepted every tail that `Open` takes for torn, and [leaked a revoked document](damaged_log_tail_and_old_disk.md).
