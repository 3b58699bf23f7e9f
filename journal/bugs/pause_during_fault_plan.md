# A fault run waited for a node that it had paused

**Found by** chaos seed 93099.

**Symptom** The run failed without a violation: a node "did not load its fault plan".

**Cause** `SetFaults` checked only once whether the process was paused. Another step paused it 6 ms later, until the cluster would be healthy, which the pending partition prevented.

**Fix** The wait ends when the process is paused. It loads the plan when it resumes.

**Test** `localcluster.TestSetFaultsReturnsOnceTheProcessIsPaused`, and the seed.

**Cost** None.
