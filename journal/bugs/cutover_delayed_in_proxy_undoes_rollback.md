# A cutover that a proxy delayed undid a rollback

**Found by** a model-run review of the fixes to control requests.

**Symptom** A cutover without headers or `if_epoch` arrived after its retry and a rollback, and activated the rejected generation.

**Cause** Its bytes and its arrival equal those of a deliberate second cutover.

**Fix** Both are refused with `epoch_conflict`, which names the `if_epoch` to add. The map lists a generation as rejected from its rollback until it is active again. The console
now sends both headers with every change.

**Test** `control.TestCutoverToRejectedGenerationNeedsPrecondition`, `e2e.TestLateCommandsUndoNothing`, and the seeded `control.TestRandomlyDelayedSwitchesUndoNothing`.
With the refusal removed, the last one fails at step 11 of seed 0.

**Cost** A program that calls the HTTP API directly must add `if_epoch` to return to a generation that it has rolled back. The Go client, the commands and the console always send it.

**Options not taken** Refusing only for some minutes after the rollback needs a bound on delays, which does not exist.
