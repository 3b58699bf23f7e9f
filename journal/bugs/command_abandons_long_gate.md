# The commands canceled every gate after 60 s

**Found by** an independent model-run test of generations.

**Symptom** `generation cutover` disconnected after 60 s, which cancels the gate, and started again.

**Cause** The client's attempt timeout assumed that a cutover ends within 30 s.

**Fix** For a cutover, a verification and a split, the default timeout restarts whenever the router passes a readiness probe. Without any timeout, a client with
one paused router would hang.

**Test** `client.TestGateTimesOutOnlyOnAnUnreadyRouter`.

**Cost** One probe every 10 s. A response that is lost while the router stays ready, as behind a load balancer, is awaited for the limit of 2 hours.
