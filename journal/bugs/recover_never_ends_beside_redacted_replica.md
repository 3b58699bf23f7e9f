# `recover` never ended beside a redacted replica

**Found by** an independent model-run test of open leads.

**Symptom** One survivor had erased an organization ahead of its log, and the other was behind it. Both became `diverged`, in every round.

**Cause** The second replayed the log, and so reached another state than the first. The planner kept both as voters.

**Fix** A redacted replica is the only voter if it has the greatest log, and is otherwise excluded: it could continue only from a snapshot anyway. The report names the replicas that continue.

**Test** `TestPlanForcesMembershipUnlessProvenMajoritySurvives`.

**Cost** One copy may exist until the snapshots have arrived.
