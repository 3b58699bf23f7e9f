# One slow follower kept a generation from becoming ready

**Found by** an independent model-run test of generations.

**Symptom.** With one follower starved of CPU, a build stayed `catching_up`. With that follower dead, it ended in 3 s.

**Cause.** Readiness and the gate required every reachable replica.

**Fix.** Once a majority of each partition has caught up, the other replicas get 10 s. The gate counts a minority as unreachable once its nodes have
been late in every gate for 10 s. After the cutover, such a replica refuses queries until it has passed the gate's record. A difference in documents
or permissions on any replica still fails the gate.

**Test.** `control.TestReadinessWaitsForALateMinorityOnlyUntilItsTimeout`, `control.TestGateWaitsForALateMinorityOnlyUntilItsTimeout`.

**Cost.** A late replica is not audited, like an unreachable one. The first gates still fail, and `rebuild` repeats them.
