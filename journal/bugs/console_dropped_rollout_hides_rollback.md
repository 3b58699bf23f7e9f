# The console hid the rollback after an undone rollout was dropped

**Found by** an independent model-run test of the console in Chromium.

**Symptom** It showed "rolled back from g1" and no button, although g1 was the rollback target.

**Cause** `previous` fell back to the rollback target, but `rolled_back` stayed set.

**Fix** `rolled_back` is set only while the generation that was left exists.

**Test** `console.TestConsoleShowsTrueState/undone_rollouts`.

**Cost** None.
