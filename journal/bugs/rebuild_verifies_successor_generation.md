# `rebuild` reported a passed gate for a dropped generation

**Found by** an independent model-run test of the operator's commands.

**Symptom** While its gate waited, the generation was dropped and its name reused. The command exited with 0, and printed the dropped generation beside its successor's checks.

**Cause** A verification names no ID, and only the build and the cutover compared it.

**Fix** The command compares the ID after each gate. IDs never repeat, so an equal one shows that the gate checked that generation.

**Test** `cli.TestRebuildRefusesTheGateOfASuccessor`.

**Cost** One more request for each gate.
