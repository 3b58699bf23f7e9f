# The console explained another score than the one clicked

**Found by** an independent model-run test of the console in Chromium.

**Symptom** After an edit, the explanation was that of the new version.

**Cause** The API explains the current state.

**Fix** The explanation says so if the version or the score differs from the hit's.

**Test** `console.TestConsoleShowsTrueState/explanation_after_edit`.

**Cost** None.
