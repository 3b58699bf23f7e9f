# A move to a node that still voted never completed

**Found by** an independent model-run test of replication.

**Symptom.** A move's target died just before its promotion, and its drain never ended.

**Cause.** The planner moved the replica back to the source, which was still a voter, and completed a move only if its target was a learner.

**Fix.** A target that votes is ready too.

**Test.** `control.TestMoveCompletesIfItsTargetAlreadyVotes`.

**Cost.** None.
