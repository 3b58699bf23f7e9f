# A closed log pipe killed nodes and routers

**Found by** an independent model-run test of reports.

**Symptom.** After the reader of standard error ended, each process died at its next log line. SIGHUP did the same, and systemd counts both as clean exits.

**Cause.** The signals had their default actions.

**Fix.** `node` and `router` ignore both.

**Test.** `e2e.TestRouterOutlivesItsLogReader`.

**Cost.** Log lines are lost until the process is restarted with a reader.
