# `recover` counted a voter that its node did not have

**Found by** an independent model-run test of the operator's commands.

**Symptom.** With one lost disk and one older than its replica, the group stayed leaderless however often the command ran.

**Cause.** Every voter on a running node counted as a survivor.

**Fix.** In [the central plan](recover_without_voter.md), only members that report themselves count.

**Test.** `changelog.TestRecoveryExcludesVoterThatItsNodeLacks`.

**Cost.** None.
