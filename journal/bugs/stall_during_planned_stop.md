# A short stall during a planned stop lost the shutdown token

**Found by** an intermittent failure of `TestPlannedRebootWhileVoterIsDownNeedsNoRecovery` on a loaded machine.

**Symptom.** One voter was down, and a second was stopped and rebooted. Its replicas waited for the first, so the partitions stayed unavailable. Nothing was lost.

**Cause.** Each step of leaving a token had one attempt with a short timeout: 0.8 s to probe the holder, 1.6 s to sync the token, and 1.6 s to deposit it. The first
two failed without a log line. The failed run has none, and its stop took 1.8 s, so it was one of those. A pause of the process for 1.8 s during the probe reproduced it.

**Fix.** A node probes a group's voters up to three times while no possible holder has responded, and tries the deposit three times. A pause of the process
fails one attempt, however long it is. The sync of a token has no timeout of its own. The exit 8 s after SIGTERM still limits all three steps, and a holder that is
silent for 2.4 s still counts as down.

**Test.** `TestPlannedRebootToleratesStallDuringShutdown`, with one case for each step.

**Cost.** A node whose peers all drop its packets stops 1.6 s later. One with a full disk and an unreachable voter exits only after the 8 s.
