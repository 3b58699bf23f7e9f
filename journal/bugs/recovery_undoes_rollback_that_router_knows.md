# `recover` undid a rollback that a running router knew

**Found by** a model-run test, which had only documented it.

**Symptom** The only survivor missed a rollback, and returned at a new address. The router reached it only after `recover`, and the rejected generation was active again.

**Cause** The control group copied only [the token revocations](recovery_revives_token_that_router_knows.md) of the map that the router reported.

**Fix** It also repeats that map's rollback, if the recovery continued the same history from before it, the rollback leads to the same generation, and no cutover has been requested since.
The earlier fix had left it undone, because the operator may have checked the recovered route. But an operator who wants that route can confirm it by a cutover, while a lost rollback serves a generation that was rejected.
A cutover that only the router knew stays undone, since it needs a gate.

**Test** `control.TestMapThatRecoveryLackedStillRollsBack`, and the case of this name.

**Cost** The rejected generation is active until that router has reached the cluster. The route can then change without a command.

The script still failed now and then, for [another cause](recovery_undoes_rollback_that_router_acknowledged.md).
