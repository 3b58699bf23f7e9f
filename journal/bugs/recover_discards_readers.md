# `recover` discarded writes that a reader held

**Found by** an independent model-run test of the operator's commands.

**Symptom.** A revocation that a running reader held was undone, although the report named a later index as safe.

**Cause.** The report counted learners, but the forced membership excluded them.

**Fix.** In [the central plan](recover_without_voter.md), a learner that is ahead becomes a voter. `RaftMembership.promoted` only grows, like `excluded`, so it merges with memberships that are still in the survivors' logs. The reported index is that of the remaining voters.

**Test.** `changelog.TestRecoveryKeepsEntriesThatOnlyLearnerHas`.

**Cost.** None.
