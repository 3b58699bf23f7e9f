# Commands hung behind HAProxy while one router was paused

**Found by** an independent model-run test of the clients.

**Symptom** A rollback took 60 s, and a verification waited for its whole timeout.

**Cause** HAProxy kept its connections to a router that it had marked down, with a timeout of 2 hours for every request. The client's probes reached other routers, and passed.

**Fix** Administrative requests have their own backend, which checks readiness but not speed, and ends the sessions of a router that fails. The others get a timeout of 15 s, or 2 minutes for a bulk request. With one backend, `shutdown-sessions` would also end the gates of a slow router.

**Test** `e2e.TestHAProxyLeavesAPausedRouterAndReturnsToIt`.

**Cost** Each router is checked twice, and listed twice in the configuration.
