# `recover` did not release a replica that had heard from the lost node

**Found by** an independent model-run test of the operator's commands.

**Symptom.** The command exited with 0, and the partition stayed `unproven`. `cluster` printed no command.

**Cause.** The proof kept the lost voter's log as its target.

**Fix.** In [the central plan](recover_without_voter.md), every survivor starts a new proof. `cluster` counts no leaderless, unproven replica as usable while a voter is silent.

**Test.** `changelog.TestRecoveryDropsReplyOfLostVoter`.

**Cost.** None.
