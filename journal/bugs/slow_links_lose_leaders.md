# Exports time out with 400 ms of delay between nodes

**Found by** an independent model-run test.

**Symptom** One export of 5,000 documents for each row, on three nodes with a split organization and 24 writers:

| Delay in each direction | Export | Writes with 503 |
| --- | --- | --- |
| 400 ms, from the router to the nodes | 21 s | None |
| 200 ms, on all links | 29 s | None |
| 300 ms, on all links | 44 s | None |
| 400 ms, on all links | Exit code 4 | 63% |
| The same at 6ac343d | Exit code 1 | 6% |

Without writers, the export also failed at 400 ms, while that of 6ac343d finished in 102 s.

**Cause** Not the feed. A round trip of 0.8 s equals the election timeout, so Raft's leaders find no active majority and step down, 61 times in the run without writers. Another 10 resigned
by [the rule for overdue leaders](append_lane_failure.md), which is probably why 6ac343d did better.

**Fix** None, and none was attempted. A longer election timeout delays every ordinary failover, and only moves the limit.

**Test** `slow_links_lose_leaders`, an expected failure that depends on timing.
