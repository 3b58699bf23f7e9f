# rebuild did not repeat the gate of its cutover

**Found by** an independent model-run test of generations.

**Symptom** `rebuild --cutover --gate-timeout 2m` gave up after 8 s, for `lag`.

**Cause** Only `verify` was repeated.

**Fix** A cutover that fails for `built` or `lag` returns to the same loop. All its attempts have one sequence, so a rollback between two of them still cancels
it.

**Test** `cli.TestRebuildRepeatsItsCutoverWithTheInitialPreconditions`.

**Cost** None.
