# A planned reboot of a move's source stopped the partition while another voter was down

**Found by** an independent model-run test of [the fix for removed token holders](restart_deletes_intact_replica.md), which caused it.

**Symptom.** C was down, and B got SIGTERM and a reboot while its replica moved to D. B then waited for C, although A held its token.

**Cause.** A had appended the joint membership from {A, B, C} to {A, C, D}. It redeemed the token only if both halves needed A or B.

**Fix.** The holder checks only the outgoing half. That half must acknowledge the joint membership and the entry that leaves it, so the holder cannot
be removed while its log ends there. The stopping node still checks both halves: its holder's log may get one more change than its own.

**Test.** `changelog.TestPlannedRebootDuringMoveNeedsNoDeadVoter`.

**Cost.** None.

**Options not taken.** A leader that proposes no change while it holds a token leaves the interval before the deposit. Checking only the outgoing half
on both sides moves the same failure to the entry that leaves the joint membership.
