# A read that outlasts the router's lease fails every token

**Found by** the model that wrote [the fix for token checks over slow links](slow_links_fail_token_checks.md), as its limit.

**Symptom** With 800 ms of delay in each direction, searches and reads get 503, also with the root token.

**Cause** A lease lasts 3 s from the start of its read, which takes longer.

**Fix** Open: not reached.

**Test** The script, an expected failure. Its control has a delay of 400 ms.
