# A late cutover overrode a later cutover to the active generation

**Found by** an independent model-run test of control requests.

**Symptom** A cutover to the active g1 returned 200. An earlier one to g2, from a paused router, was then applied.

**Cause** A cutover conflicted with one to another generation only if that had changed the epoch.

**Fix** It conflicts with any that succeeded.

**Test** `control.TestLateCutoverDoesNotUndoCutoverToActiveGeneration`.

**Cost** A cutover to the active generation cancels the running gates of other cutovers.
