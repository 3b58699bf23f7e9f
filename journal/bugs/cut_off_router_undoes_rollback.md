# A request that waited in a disconnected router undid a later one

**Found by** an independent model-run test of control requests.

**Symptom** A router lost its packets for 0.4 s. A forced drop without headers that waited in it then destroyed the rollback target of a later cutover.

**Cause** The controller subtracted the request's age from the time at which the router's call arrived, and so counted the commands that ended during its transit as earlier.

**Fix** The reply has the ages of the records, which give the router a lower bound for the sequence. It repeats the call, up to 8 times, while the bounds differ, and uses the lower one.

**Test** `router.TestInferredSequenceExcludesCommandsDuringItsOwnCall`.

**Cost** On a link whose replies are all slow, a request without headers can be refused because of one that ended within that latency before it. Requests under 20 ms apart count as concurrent.
