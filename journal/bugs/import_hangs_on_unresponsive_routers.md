# An import waited eight minutes for unresponsive routers

**Found by** an independent model-run test of the clients.

**Symptom.** With all routers paused, exit code 4 came after 482 s instead of a minute.

**Cause.** The deadline was checked only between calls, each of which made eight attempts of 60 s.

**Fix.** The calls of import and export get a context with the deadline.

**Test.** `TestImportEndsAMinuteAfterTheRoutersStopResponding`.

**Cost.** None.
