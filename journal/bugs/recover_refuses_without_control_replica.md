# `recover` refused if all nodes of the control group were lost

**Found by** an independent model-run test of the operator's commands.

**Symptom.** Every partition had a survivor, and every survivor had the map, but the command refused the whole cluster.

**Cause.** It needed a surviving replica of the control group too, although that group's whole state is the map.

**Fix.** One survivor starts the group again from the newest map. Its log begins at the recovery number, so no tombstone of the lost group has a later membership.
`cluster` prints the command in this state too.

**Test.** `node.TestRecoveryRecreatesControlGroupFromMap` and `clustermap.TestRecoveryIsSuggestedWithoutAnyControlReplica`.

**Cost.** That group's log indexes then have 13 digits.
