# The PostgreSQL feeder stalls with a large backlog on a slow link

**Found by** an independent model-run test of [an attempted fix](feeder_backfill_delays_live_edit.md). cf48923 has it too.

**Symptom.** At 4 Mbit/s, none of 3,000 updated tickets of 100 KB arrived in 150 s. Their entries stay in the outbox.

**Cause.** Each batch of 500 entries sends its own requests of 1 MiB. Six of them share the link, so none arrives within the router's 12 s.

**Open.** No fix was attempted. A fixed lower concurrency would let the requests for an unavailable partition delay other organizations,
so the size or number of requests must adapt to the link, across the queues.

**Test.** `feeder_stalls_on_slow_link`, an expected failure.

**Later fix.** [A congestion window](../feeder-backlogs.md), tested by `TestBacklogUsesMostOfASlowLink`.
