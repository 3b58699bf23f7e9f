# Two pauses that had ended delayed the next failover

**Found by** the model-run test of [the fix for one pause](ended_pause_delays_failover.md).

**Symptom** All nodes of an idle cluster pause twice for 0.3 s, a second apart. A node that is killed a second later delays writes by 2 s.

**Cause** The congestion delay was limited by the time from the first late round trip of a series to its last, which included the idle second.

**Fix** Each late round trip adds the time since the previous one, but at most its own duration.

**Rejected** Ending the series at each gap. An overloaded router with few requests has such gaps too, and would keep losing its delay.

**Test** `dispatch.TestIdleTimeBetweenPausesAddsNoDelay`, and the script.

**Limit** Each pause after the first still adds up to twice its duration to the delay, for 3 s.
