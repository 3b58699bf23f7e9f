# A nearly full leader refused revocations until it yielded

**Found by** a model-run reading of the journal, and then reproduced on the real programs.

**Symptom** A leader had freed its ballast for an erasure, and another program left it 16 MiB. Up to 18 revocations got 429, although both followers had space.
The interval is short: four of nine runs met it, and none of those that left the leader no byte.

**Cause** Only erasures may use the space of a freed ballast. The leader refused with the same code as for a full majority, which a router does not retry.

**Fix** If a majority has space, the leader answers that it is not ready. The router repeats the write until the successor takes it.

**Test** `changelog.TestFullLeaderAsksForRetryOfPermissionChangesWhileMajorityHasSpace`, and the case of this name.

**Cost** If the leader cannot yield, such a revocation gets 503 after 8 s instead of 429 at once.
