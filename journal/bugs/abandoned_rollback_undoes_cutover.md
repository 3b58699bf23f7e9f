# A rollback that had ended with 503 could undo a later cutover

**Found by** a model-run review of the fixes to control requests.

**Symptom** An attempt that waited in a link or a node was applied after the operator's next cutover. It was reproduced with simulated nodes only.

**Cause** A rollback ignores later cutovers, so that it wins a race with one. Nothing showed whether its caller still waited.

**Fix** The router reads the sequence before each attempt. The controller refuses an overtaken attempt without a record, and only a router that still waits sends another.

**Test** `control.TestAbandonedRollbackAttemptDoesNotUndoLaterCutover`, `control.TestRandomlyDelayedSwitchesUndoNothing`, `router.TestEachRollbackAttemptHasTheCurrentSequence`.
With `checkRollbackAttempt` disabled, the random test fails at step 7 of seed 0.

**Cost** One more read barrier for each rollback. A rollback without `if_epoch` that is delayed before its router handles it still wins over a cutover.
