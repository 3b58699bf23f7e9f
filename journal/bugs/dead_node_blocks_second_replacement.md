# A dead node that could not retire blocked the replacement of a second one

**Found by** a model-run review of the failover fixes.

**Symptom.** Two nodes that shared a partition died. Only the first one's other replicas were rebuilt.

**Cause.** Dead nodes are replaced in turn, and one kept its turn until it was retired. The shared partition had no leader, so that never happened.

**Fix.** A node keeps its turn only while a group with a leader is placed on it.

**Test.** `control.TestDeadNodesThatShareAGroupAreReplacedInTurn`.

**Cost.** None.
