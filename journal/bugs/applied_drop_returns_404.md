# An applied drop returned 404

**Found by** an independent model-run test of generations.

**Symptom** The control leader died between the commit and the reply, and the client was told that nothing had changed.

**Cause** The next leader took the repeated call for a new one.

**Fix** See [the command history](refused_drop_applies_later.md). A repeated creation likewise keeps its 201.

**Test** `control.TestRepeatedAndLateCommands`.

**Cost** That of the command history.
