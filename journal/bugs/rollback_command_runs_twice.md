# One rollback command rolled back twice

**Found by** an independent model-run review of the client.

**Symptom** The response was lost, another operator cut over, and the retry undid that cutover.

**Cause** `RollBack` read a new epoch after any conflict.

**Fix** See [the command history](refused_drop_applies_later.md). The retry now finds its ID. The client reads a new epoch only if no attempt can have been
applied.

**Test** `client.TestRollbackReadsANewEpochOnlyIfItWasNotApplied`.

**Cost** That of the command history.
