# The Go client's error omitted the ACL result of an earlier attempt

**Found by** an independent model-run test of the clients and connectors.

**Symptom** `PutDocument` returned 429 without `ACLResult`, although its first attempt had replaced the ACL.

**Cause** The retries repeated the stored lists, so they had no result, and only the last error was returned.

**Fix** The first result is copied to each later error.

**Test** `client.TestErrorOfAPutKeepsTheACLResultOfAnEarlierAttempt`.

**Cost** None.
