# `recover` succeeded without a surviving voter

**Found by** an independent model-run test of the operator's commands.

**Symptom.** With only a reader left, the command exited with 0 and the partition never served. The voters' intact disks were then discarded as retired.

**Cause.** The command took any replica for a survivor. Each node then decided alone, once, from its own membership, and nothing checked the result.

**Fix.** The command collects every replica's membership and log position, and plans each group from all of them (`changelog.PlanRecovery`). A group without a proven majority keeps its surviving voters, and a learner whose log is greater than theirs. All other members are excluded, and the survivors start a new proof. The command plans again in rounds, and succeeds only when every partition has committed the new configuration for the map's range.

**Test.** `changelog.TestRecoveryKeepsEntriesThatOnlyLearnerHas`.

**Cost.** The command takes longer, since it waits for every partition. Memberships have two new fields.
