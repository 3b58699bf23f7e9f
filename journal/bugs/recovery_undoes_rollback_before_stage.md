# A late router's rollback stayed undone if a rollout had followed it

**Found by** an independent model-run check of the recovery fixes.

**Symptom** That of [the previous bug](recovery_undoes_rollback_that_router_knows.md), after the first stage of a corrected generation.

**Cause** That fix looked only at the lost map's last route change.

**Fix** It also repeats the rollback from a generation that the lost map still has as its rejected target.

**Test** `control.TestMapThatRecoveryLackedStillRollsBack`, and the case of this name.

**Cost** None. A complete cutover after the rollback leaves no record of it in the route, and both stay undone.
