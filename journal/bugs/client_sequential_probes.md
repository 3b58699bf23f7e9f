# The client stayed on a paused router for 2 s more for each other paused router

**Found by** an independent model-run test of the clients.

**Symptom.** With three of nine routers paused, a call took 9 s instead of 3 s. Eight consecutive routers that refused connections used up all
attempts.

**Cause.** The search for a ready router probed one after another, and the retry then went to the next router in the list, not to the ready one.

**Fix.** The probes run concurrently, and the retry goes to the first router that passes. A failed connection marks its router, and the same attempt
moves on to the next.

**Test.** `TestFailoverTimeIsIndependentOfThePausedRouterCount` and `TestRefusedConnectionsAreNeitherAttemptsNorUnknownOutcomes`.

**Cost.** One probe of every router when a request's own router fails its probe.
