# A cutover that waited for the gate undid a rollback

**Found by** an independent model-run test of generations.

**Symptom** A cutover was queued behind a `verify`, survived a rollback, and moved every organization to the rejected generation.

**Cause** It read the epoch only once it had the gate slot.

**Fix** See [the command history](refused_drop_applies_later.md). A cutover follows the history from its arrival on, and ends at the first conflict.

**Test** `control.TestRollbackCancelsRunningAndQueuedCutovers`.

**Cost** That of the command history.
