# `recover` took an empty replica for a survivor

**Found by** an independent model-run test of earlier leads.

**Symptom.** A split's child whose only survivor still waited for its snapshot came back empty, with exit code 0.

**Cause.** Any replica with a membership counted.

**Fix.** In [the central plan](recover_without_voter.md), a survivor must have the group's state and belong to the newest membership, unless [its log is the greatest](recover_ignores_removed_voter.md). Otherwise the command refuses, unless an ancestor still has the keys.

**Test.** `changelog.TestPlanRecoveryCountsNoEmptyOrExcludedReplica` and `node.TestRecoveryRefusesKeysThatOnlyEmptyReplicaHas`.

**Cost.** None.
