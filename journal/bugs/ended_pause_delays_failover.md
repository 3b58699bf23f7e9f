# A pause that had ended delayed the next failover

**Found by** an independent model-run test of [the congestion delay](overload_outlasts_brief_pause.md), which caused it.

**Symptom** All nodes pause for 0.3 s during a few searches. A node that is killed a second later delays writes by about 2 s.

**Cause** The late round trips of that pause counted as congestion for 3 s.

**Fix** The delay is at most twice the time from the first late round trip of a series to its last. Those of a pause end together.

**Test** `dispatch.TestEndedPauseCausesNoDelay`, and the script.

**Cost** The delay reaches its maximum only after a second of congestion.
