# The console offered a rollback to a rejected generation

**Found by** an independent model-run test of the console in Chromium.

**Symptom** After a rollback from g2 and an undone rollout of g3, the button moved everyone to g2.

**Cause** The route remembered only its last change.

**Fix** The route has `rollback_target_rejected`, which stages and their rollback keep.

**Test** `console.TestConsoleShowsTrueState/undone_rollouts`.

**Cost** None.
