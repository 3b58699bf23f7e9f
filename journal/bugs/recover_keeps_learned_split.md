# A router kept a split that a recovery had undone

**Found by** a model-run review of the uses of partition IDs. It was reproduced in a package test only.

**Symptom.** After `recover`, the router still sent a part of the parent's keys to a child that no longer existed.

**Cause.** A router learns splits from their parents while the control group cannot record them. It forgot one only once the map had it.

**Fix.** It forgets all learned splits when the map names another recovery, and learns those that survived again.

**Test.** `router.TestRecoveryDiscardsLearnedSplits`.

**Cost.** None.
