# The Go client kept using a paused router if calls had a deadline below 1 s

**Found by** an independent model-run test of the clients and tools.

**Symptom.** With one of two routers paused and a deadline of 800 ms, half of all calls failed for as long as the pause lasted.

**Cause.** Only a request that had waited for 1 s started a probe of its router. A short `WithAttemptTimeout` had the same effect.

**Fix.** An attempt that times out or is canceled earlier starts the probe in the background. A client `WithoutRetries` still sends no probe,
since it promises exactly one request for each call.

**Test.** `TestPausedRouterIsAvoidedWithATimeoutBelowTheProbeInterval`.

**Cost.** At most one `/readyz` a second for each router while calls are being canceled. A probe can outlive its call by 2 s.
