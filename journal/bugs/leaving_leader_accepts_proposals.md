# A leader whose log held its own removal accepted writes

**Found by** an exhaustive model of membership changes.

**Symptom.** In the model, one old disk lost an acknowledged write. It was not shown on real processes.

**Cause.** No leader proposes its own removal, but a voter that holds that entry can be elected. If the entry is committed, the proof of an old disk
no longer asks that voter, so it misses what the two had committed afterwards.

**Fix.** Such a leader answers proposals with `NotLeader`.

**Test.** `changelog.TestLeaderWhoseLogHoldsItsRemovalRefusesProposals`.

**Cost.** Writes wait for one more election in that case.
