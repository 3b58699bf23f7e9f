# A busy TLS router dropped revocations that arrived on new connections

**Found by** an independent model-run test of [the limit on handshakes](tls_handshakes_sustain_overload.md), which caused it.

**Symptom.** Beside 800 closed-loop search clients, about a third of 50 revocations a second failed after 10 s, while no search was refused.

**Cause.** A handshake yields while it holds its slot, so one ended in each pass through the run queue: about 35 a second.

**Fix.** For every 5 ms of that yield, a further waiting handshake runs without a slot, up to 64. In the script, 100 revocations a second now have a p99 of 0.44 s.

**Test.** `router.TestNewestHandshakesAreAdmittedFirstAndInBatchesOnABusyRouter`.

**Cost.** RSA handshakes can take about 40% of a busy core. Above 200 new connections a second for each slot, a saturated router still lets the oldest time out.
