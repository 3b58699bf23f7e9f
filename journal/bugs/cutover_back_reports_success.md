# A cutover back to the active generation reported success

**Found by** an independent model-run test of generations.

**Symptom** During a rollout, `generation cutover g1 --org acme` exited with 0, even with an outdated epoch, and g2 still answered acme.

**Cause** Any cutover to the active generation counted as done, and as a retry of the last stage.

**Fix** It is `generation_in_use` unless the active generation answers all the organizations that it names. Only a cutover to the generation of the last change
counts as its retry.

**Test** `control.TestCutoverPreconditions`.

**Cost** None.
