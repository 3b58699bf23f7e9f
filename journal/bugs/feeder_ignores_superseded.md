# The feeder dropped a revocation that was superseded

**Found by** a model's reading of the feeder.

**Symptom.** If a register held a mistaken high version, the feeder deleted the entry of a removal without a message, and the member kept access.

**Cause.** Every 200 counted as applied.

**Fix.** A superseded line is done only if the database has issued a version at least as high as the winner's. Otherwise it is logged and retried.

**Test.** `TestRevocationThatLosesToAForeignVersionStaysInTheOutbox`.

**Cost.** None.
