# Under a flood of searches, new connections could starve the loop that refuses them

**Found by** a model-run [profile of the stress scenario `overload`](../overload-goodput.md#what-late-revocations-wait-for).

**Symptom.** Revocations took 2.4 to 6.5 s, and 47 of 120 failed. I could not repeat that. In one run before the fix, 1 of 400 failed and the slowest took 3.1 s, at 10,900 searches a second.
In one run after it, none failed and the slowest took 1.4 s, but the machine's capacity then gave only 6,400 searches a second. So those runs prove no gain.

**Cause.** Only the loop could stop the forwarding of new connections to the HTTP server, and each of those started a goroutine that could run before it. The Go test confirms that nothing else stopped it.

**Fix.** The forwarder stops itself when the connections exceed 500 a second, and waits for the loop.

**Test.** `shedding.TestBurstOfConnectionsWaitsForAPollThatHasNotRun`.

**Cost.** None found.
