# A removed voter with the most recent log deleted itself

**Found by** a model-run reading of the journal and the code.

**Symptom** C lagged, and had adopted a membership without A. A had not heard of its removal, and the two other voters were lost. A deleted its replica at the first reply of C, so `recover` lost entries that had survived. Only a package test has shown it.

**Cause** Only a learner waited for a member with its committed entries before it took a removal. The planner also counted only members of the newest membership.

**Fix** A voter waits for such a member too. Without a proven majority, the planner takes back a removed replica whose log is the greatest, in a membership with the next index.

The first attempt failed `TestRemovedInitialVoterWithoutSplitEntryCreatesEmptyVoter`: a voter that has missed a split must act on a tombstone's reply, since the child may need its vote.

**Test** `TestRecoveryKeepsEntriesThatOnlyRemovedVoterHas`, `TestPlanRecoveryCountsNoEmptyOrExcludedReplica`.

**Cost** A removed voter stays while no current member answers.
