# A rollback did not cancel a running cutover

**Found by** an independent model-run test of generations.

**Symptom** `rollback --from g2` exited with 0 during a second cutover to g2, which then switched.

**Cause** Only a new epoch canceled a gate, and a rollback that needs no change keeps the epoch.

**Fix** See [the command history](refused_drop_applies_later.md). Its record cancels the gate. During a first cutover, the rollback succeeds in the same way
instead of being `no_rollback_target`.

**Test** `control.TestRollbackCancelsRunningAndQueuedCutovers`.

**Cost** That of the command history.
