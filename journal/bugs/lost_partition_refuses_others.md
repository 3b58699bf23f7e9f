# Partitions without a majority made routers refuse the healthy ones

**Found by** an independent model-run test of overload.

**Symptom** With 4 of 12 partitions down and 2,000 requests a second, the other partitions' organizations got 429 for two thirds of their searches.

**Cause** Each request to a lost partition held its ticket for 7.5 s. Shares are by organization, and each held only one.

**Fix** Once no replica has named a leader for 1 s, a request waits for that partition only while the other requests hold at most half of its class.
Otherwise it gets 503 at its next retry. A fixed number of waiters would have failed requests during every election.

**Test** `dispatch.TestWaitLimitEndsOnlyCallsToLeaderlessGroup`, `router.TestLeaderlessPartitionTakesAtMostHalfOfAClass`.

**Cost** A busy router answers 503 during an election of over 1 s, where it used to wait.
