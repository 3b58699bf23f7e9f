# A planned reboot with an uncommitted membership stopped the partition while another voter was down

**Found by** `changelog.TestRandomFaults/stops`, in 26 of its first 60 seeds. It was not run on real processes.

**Symptom.** C was down, and a replica moved from B to D. A or D stopped with an entry of that move which the other lacked, and waited for C after its reboot.

**Cause.** With the joint membership, D was A's only possible holder, but A probed only the voters that it had applied, so it deposited no token. With the final one, the token relied on
{A, C, D}, and a holder whose log ended at the joint membership took itself for [possibly removed](restart_deletes_intact_replica.md).

**Fix.** A stopping node also probes proposed voters. A holder also redeems a token if its log is not past the owner's: every later commit needs the holder, so there has been none.

**Test.** That simulation, and `changelog.TestPlannedRebootDuringMoveNeedsNoDeadVoter`.

**Cost.** None.

**Options not taken.** A holder cannot check the incoming half instead: an uncommitted joint membership can be replaced without it.
