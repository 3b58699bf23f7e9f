# `recover` refused every command if the survivor had a lost member's address

**Found by** an independent model-run test of the operator's commands.

**Symptom.** B was lost, A restarted at B's address, and C was lost. With that address in `--lost`, the command refused because A answered. Without it, it refused because B did not.

**Cause.** One address in `--lost` selected both members.

**Fix.** If a silent member has the address, it selects no member that answers.

**Test.** `node.TestRecoveryKeepsSurvivorAtAddressOfLostMember`.

**Cost.** None.
