# While a zone was silent, a router kept writing to a paused leader

**Found by** an independent model-run test of [the budgets of calls](../extra-calls.md), which caused it.

**Symptom.** After a pause of 48 nodes, of which a third stayed paused, revocations got 503 for up to 32 s, although every partition had a leader.

**Cause.** The probes of the silent nodes took every token. The live nodes stayed suspected, so their lookups needed the same tokens.

**Fix.** For 1.5 s after a prompt round trip, probes and lookups take no token, unless the nodes are congested. So the first live node that answers lets the router probe all others.
Probes also leave a third of the burst to lookups.

**Test.** `dispatch.TestPromptAnswerAdmitsCallsWithoutTokens`.

**Cost.** If only a few nodes are overloaded, each router sends each of them a probe and a lookup at a time.
