# With many routers, a pause or a build started an overload that never ended

**Found by** an independent model-run test of overload.

**Symptom.** With 100 routers at 65% of the cores, under 8% of the requests succeeded after a pause of 5 s, until the load stopped. With 300 routers, half of the cores sufficed.

**Cause.** A waiting request caused about 22 messages: hedges to all replicas, probes, leader lookups, retries, and lease renewals at eight partitions. Each had a limit for one node or one group,
which never binds a router with a few requests a second.

**Fix.** Those calls share [two budgets](../extra-calls.md) that requests pay for, and a node gets one lookup at a time. A call spaces them by a quarter of its age. Lookups of the control group need no token, so a rollback keeps its leader confirmed.

**Failed.** A lower admission limit during congestion refused puts over a slow network, and did not clearly shorten the recovery. It was removed.

**Test.** `dispatch.TestWaitingForCongestedNodesAddsFewCalls`, `dispatch.TestCongestedNodesWithoutLeaderGetFewRetries`, `dispatch.TestCallsThatWaitForPromptNodesBackOff`, `auth.TestRenewalsOfSilentPartitionsAddFewCalls`,
and `benchmarks/overload_recovery.py`.

**Cost.** A waiting request notices a new leader up to a quarter of its wait later. A router that no node answers probes one a second, so it notices the first return later. While most round trips vary by over 50 ms, it sends no hedge before 700 ms.
