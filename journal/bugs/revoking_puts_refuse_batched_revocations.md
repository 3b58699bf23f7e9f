# Revoking puts took the capacity of batched revocations

**Found by** an independent model-run test of overload.

**Symptom.** While 200 clients sent large puts that changed ACLs, up to a quarter of the requests of only `set_acl` lines got 429.

**Cause.** The fix that lets such puts pass an overload admitted their text to the limiters of large permission changes, in the router and the node.

**Fix.** They have their own limiter in both. If the router's is full, the request's other permission changes still apply.

**Test.** `TestRevokingPutsHoldNoCapacityOfPermissionBatches`, in both packages.

**Cost.** Under overload, a node runs 1 MiB of large revoking puts at a time, instead of 4.
