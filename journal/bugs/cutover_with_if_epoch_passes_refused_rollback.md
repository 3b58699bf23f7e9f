# A cutover with only `if_epoch` ran after the rollback that had canceled it

**Found by** the model-run test of the core.

**Symptom** A cutover waited in a paused router. A rollback answered that any pending cutover was canceled. The router resumed, and the cutover got 200.

**Cause** A refused rollback conflicts only with a record that has `IsCutover`. `listCanceledGenerations` probed without it, so the router gave the late cutover the current sequence.

**Fix** The probe is a cutover. The other callers of `checkConflicts` are no cutovers, or already said so.

**Test** The script, and `control.TestRefusedRollbackCancelsCutoverWithOnlyAnEpoch`.

**Cost** After a refused rollback, a new cutover to that generation with only `if_epoch` gets 428, as after any other conflicting change.
