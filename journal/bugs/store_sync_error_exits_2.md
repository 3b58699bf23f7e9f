# The units never restarted a crashed process

**Found by** an independent model-run test of storage.

**Symptom.** One failed sync of the store ended the node with exit code 2, which the unit took for wrong flags.

**Cause.** Pebble's fatal errors became panics, and Go exits with 2 after any panic or fatal runtime error.

**Fix.** The units restart after every failure, and a fatal error of the store is logged and exits with 1.

**Test.** `deploy.TestUnitsRestartAfterEveryFailure` and `store.TestFatalErrorExitsWithOne`. systemd itself has not run.

**Cost.** A unit with wrong flags restarts every second. Aborting instead would have kept the distinction, but its core dumps hold users' text.
