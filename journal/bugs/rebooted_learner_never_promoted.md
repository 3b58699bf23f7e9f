# A rebooted learner never became a voter

**Found by** an independent model-run test of replication.

**Symptom.** A node that rebooted while it replaced a lost disk stayed `unproven`, and every group ran on two voters.

**Cause.** The learner's proof waited for the lost voter, which was removed only after the learner's promotion.

**Fix.** A leader removes the voter of a replaced identity first. A voter that is only silent may return, so it stays; the leader instead removes a
learner whose proof has waited for 10 s, and creates another. The learner cannot do that itself, since it may already vote.

**Test.** `changelog.TestRebootedLearnerIsPromotedWithoutLostVoter` and `TestReplacedVoterIsRemovedBeforeItsSuccessorExists`.

**Cost.** A learner or reader that reboots while a voter is down is copied again.
