# A refused put had `acl_result`, but was not awaited

**Found by** an independent model-run test of histories under faults.

**Symptom** Two refused puts had the same new lists, and both reported their ACL as applied. A later grant and the retry of the first exposed the text that the second removed.

**Cause** The second ACL equaled the stored lists by then, so it awaited nothing.

**Fix** From record format 5, a written ACL of a refused put awaits that put whatever its lists. The leader still omits an unchanged one on which nothing relies.

**Test** `register.TestScenarios` ("a set_acl awaits its edit even if it repeats the lists").

**Cost** After an unknown outcome, the router writes unchanged ACLs too, which now hides those documents until the retry. It needs cluster version 2.
