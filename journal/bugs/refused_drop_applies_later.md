# A refused drop later destroyed the rollback target

**Found by** an independent model-run test of generations.

**Symptom** `generation drop g1 --force` exited with 3 while g1 was active. Its first attempt had stayed in a paused router, and dropped g1 after the cutover to
g2.

**Cause** The client and the router both repeat control requests, and abandon attempts that can still arrive. The controller took every attempt for a new
request. Being idempotent is not enough once another request lies between two attempts.

**Fix** Every attempt carries a request ID and the sequence at which the request was issued. The map records the last 256 outcomes. A known ID returns its
outcome, and a conflicting success after the sequence is `epoch_conflict`. Requests that change nothing are recorded, since they must still refuse older ones.
Refusals are recorded too, so a 4xx is final even while another attempt is in flight.

**Test** `control.TestRefusedDropCannotRemoveTheRollbackTarget`, `client.TestAttemptsOfACommandShareItsIdentity`, and `control.TestRepeatedAndLateCommands`,
which delivers seeded random attempts of nine kinds of request.

**Cost** One linearizable read before each request, and one commit of the map even for a refused or repeated one. That commit carries the whole history.

**Rejected** One counter for all requests would let a drain cancel a gate. One scope for each generation would let a repeated `create` cancel it, so conflicts
depend on the kind of request. A fixed sequence would let 256 polls of a drain cancel a long gate, so a cutover advances its own. `Expect: 100-continue`
alone protects only requests with a body.
