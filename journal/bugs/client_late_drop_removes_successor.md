# An abandoned attempt of DropGeneration dropped a successor

**Found by** an independent model-run test of the clients.

**Symptom** A paused router resumed, and dropped a new generation with the same name.

**Cause** The request had no precondition.

**Fix** See [the command history](refused_drop_applies_later.md).

**Test** `control.TestRepeatedAndLateCommands`.

**Cost** That of the command history.
