# An explanation ignored conditions

**Found by** an independent model-run test of search answers.

**Symptom** `vpn status:open` explained a closed ticket with `"matches": true`.

**Cause** Only nodes applied the conditions, and the router computes explanations.

**Fix** The router applies the same filter to the stored attributes, and refuses an invalid condition as a search does. The command's verdict mentions conditions, but does not name the one that failed.

**Test** `e2e.TestExpandedQueriesAgreeInWholeAndSplitOrganizations`.

**Cost** None.
