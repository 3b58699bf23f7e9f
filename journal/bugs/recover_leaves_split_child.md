# `recover` left a split's child down

**Found by** an independent model-run test of the operator's commands.

**Symptom.** The command exited with 0, and the child waited for a retired node.

**Cause.** The survivor created the child only after its parent was recovered, and the command had made its one pass.

**Fix.** The rounds of [the central plan](recover_without_voter.md) reach the child. A fork no longer inherits its parent's exclusions: that could make a late founder the sole voter of a group that had continued elsewhere.

**Test.** `node.TestRecoveryReachesChildThatSurvivorCreatesLater`.

**Cost.** None.
