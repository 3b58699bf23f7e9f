# Over slow links, token checks used up the budget of extra calls

**Found by** an independent model-run test of [the budgets of calls](../extra-calls.md), which caused it.

**Symptom.** With round trips of 300 ms, about 8 requests for user tokens got 503 each time that one node of three paused.

**Cause.** A check asks a further partition every 100 ms, and each took a token. So the bucket was empty without any fault.

**Fix.** Those calls take [no token while nodes answer promptly](silent_nodes_take_lookup_tokens_of_live_nodes.md), which on a slow network means with equal round trips.

**Test.** `dispatch.TestPromptAnswerAdmitsCallsWithoutTokens`.

**Cost.** None found.
