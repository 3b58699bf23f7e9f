# rebuild switched after a rollback during its build

**Found by** an independent model-run test of generations.

**Symptom** An unattended `rebuild --cutover` exited with 0 although the route had changed.

**Cause** It read the epoch after the build.

**Fix** It reads the epoch first.

**Test** `cli.TestRebuildRepeatsItsCutoverWithTheInitialPreconditions`.

**Cost** None.
