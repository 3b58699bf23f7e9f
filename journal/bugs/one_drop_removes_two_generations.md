# One DELETE dropped a generation and its successor

**Found by** an independent model-run test of generations.

**Symptom** While a partition had no majority, a generation was created under the name of one just dropped, and disappeared.

**Cause** The router repeats the call until the drop is delivered, and each repetition resolved the name again.

**Fix** See [the command history](refused_drop_applies_later.md).

**Test** `control.TestRepeatedAndLateCommands`.

**Cost** That of the command history.
