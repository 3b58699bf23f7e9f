# A page of the feed got its 503 after 13 s

**Found by** an independent model-run test.

**Symptom** One partition lacked its majority for 5 s, and then another did. The page waited 5 s for the first and 8 s for the second.

**Cause** Each of a page's successive calls had its own timeout of 8 s. [One timeout for the page](../write-limits.md) would fail every page on a slow link.

**Fix** The router already asks replicas who leads. After a page's first 8 s, a call ends once those lookups have named no leader for a second, and a replica has answered one of them.
The first idea omitted that answer. But lookups time out after 1 s, so every group behind a slower link would have counted as leaderless.
The script now gets its 503 after 8.1 s, in three runs that alternated with three of 13.0 s before the fix.

**Test** `dispatch.TestLeaderlessDeadlineEndsOnlyCallsToGroupThatReportsNoLeader`, and the case of this name. One of its runs got 200, because the second partition needed no further call. It now writes last to the first.

**Cost** A page that has taken 8 s fails during an election of over a second, where it used to wait. A partition of which no replica answers, or whose leader is only slow, still gets 8 s for each call.
A second fault near the end of the 8 s takes a few seconds to detect. In both cases, the 503 comes within 10 s of that fault, but not of the page's start.
