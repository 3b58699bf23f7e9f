# A planned reboot of a move's target stopped the partition while another voter was down

**Found by** an independent model-run test of membership changes.

**Symptom.** C was down, and a replica moved from B to D. D got SIGTERM and a reboot just as it was promoted. It then waited for C, and the partition needed `recover`.

**Cause.** Only a voter deposited a shutdown token. A and B committed the promotion without D, after which the incoming half needed it.

**Fix.** A learner deposits a token too. The holder is preferably a voter that the placement keeps.

**Test.** `changelog.TestPlannedRebootOfMoveTargetNeedsNoDeadVoter`. Five of the six seeds of `TestRandomFaults/stops` also fail without the fix.

**Cost.** A learner that stopped while a voter was down needs its holder at the next start, or else is copied again.
