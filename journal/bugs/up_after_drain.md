# `up` could not restart its cluster after a drain

**Found by** an independent model-run test of operations.

**Symptom.** It failed with "node4 exited during startup (exit status 0)".

**Cause.** It took every exit for a failure, but a drained node exits with 0 at each start.

**Fix.** Only an exit with another status fails the start.

**Test.** `e2e.TestUpRestartsAfterDrain`.

**Cost.** None.
