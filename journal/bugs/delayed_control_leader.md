# One node's latency disabled the control group

**Found by** an independent model-run test of scale.

**Symptom** With 3.3 s of latency toward the control leader, every rollback was 503.

**Cause** Heartbeat responses were late but had no gaps, so the quorum check passed while every barrier timed out.

**Fix** It resigns by [the rule for overdue leaders](append_lane_failure.md). The control group's barriers are overdue after 0.8 s, since a rollback
took 21 s at a latency of 1.5 s.

**Test** `TestLeaderWithOverdueBarriersResignsUntilTheyPass`.

**Cost** That of the rule. A change of the control leader restarts a running gate.
