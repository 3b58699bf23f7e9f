# A dead node was never replaced while the control leader changed

**Found by** an independent model-run test of scale.

**Symptom** Pauses of the control leader kept a dead node's replicas from being rebuilt.

**Cause** Each controller started the timeout again.

**Fix** The map records for how long each node has been unreachable, in steps of 5 s. It stores a duration, so no clocks are compared.

**Test** `TestDownDurationSurvivesChangesOfController`.

**Cost** One map version every 5 s until a node's timeout has passed.
