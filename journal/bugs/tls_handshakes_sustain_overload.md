# After a pause of 2 s, a TLS router spent its core on handshakes

**Found by** an independent model-run test of overload.

**Symptom.** No search succeeded until the load stopped, and another client's revocations failed. The router had 17,000 descriptors.

**Cause.** A client opens a connection for each request that finds none idle. Thousands of handshakes of 2 ms ran before the established connections, which so stayed busy.

**Fix.** A handshake takes one of a few slots between the client's hello and the reply, and then yields to the other runnable goroutines. The newest waiter is admitted first.
One whose client has closed is skipped. In the script, no request fails any more.

**Failed.** The slots alone changed nothing: on one processor, each handshake ended before the next one asked for a slot.

**Rejected.** Accepting 150 connections a second for each core would also limit cheap handshakes on an idle router, and a revocation on a new connection would wait behind 4,096 others.
Nodes need no limit, since each peer dials one connection of a kind at a time.

**Test.** `router.TestNewestHandshakesAreAdmittedFirstAndInBatchesOnABusyRouter`, `router.TestStalledAndFailedHandshakesHoldNoSlot`, `router.TestHandshakeOfADepartedClientIsSkipped`. Only the script shows the overload.

**Cost.** A busy router completes [about 200 handshakes a second](searches_starve_tls_handshakes_of_revocations.md) for every two cores. One that has waited for 10 s fails.
