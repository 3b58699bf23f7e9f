# rebuild activated a generation with another scheme

**Found by** an independent model-run test of generations.

**Symptom** Another operator dropped the build and reused its name, and the waiting `rebuild --cutover` switched to that generation.

**Cause** It polled and cut over by name.

**Fix** Every wait compares the ID, and a cutover accepts `if_id`, which `rebuild` and the console send.

**Test** `cli.TestRebuildRefusesASuccessorWithItsName`, `control.TestCutoverPreconditions`.

**Cost** None.
