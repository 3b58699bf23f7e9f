# During a flood, HAProxy removed every router

**Found by** an independent model-run test of overload.

**Symptom.** In about one flood of five, all requests got "No server is available" for up to 3 s, revocations too.

**Cause.** There were three, and each showed only after the previous one was fixed.

1. A removed router is idle, and lowered the median against which the other was judged.
2. Under load, routers reported to different control replicas, and each of those could fail half of them.
3. On a starved core, the checks of both routers timed out.

**Fix.** For the others' median, a router counts as stalled until 5 s after its last failure. All routers report to the first control replica that has not failed a probe.
With no router left, the shipped configuration uses the backend with the tolerant checks.

With all three, the script passed one run of 20 floods. In another, HAProxy still refused one revocation, after a check that could not connect; before, it refused over 100 at a time. [One cause of that](haproxy_retry_misses_slow_router.md) is fixed, and backup servers have replaced that rule.

**Rejected.** Counting only the time in which the process did not run: on a shared core, that also grows with the router's own load.

**Test.** `routerspeed.TestRouterThatTakesOverTheLoadPassesUntilTheOtherIsBack`, `dispatch.TestFirstReplicaIsLeftOnlyAfterAFailedProbe`. Only the script covers the configuration.

**Cost.** If half of the routers have failed the check, a further slow one is found up to 5 s later.

**Later.** [The speed check was deleted](../slow-routers.md#removed), with its tests and this script.
