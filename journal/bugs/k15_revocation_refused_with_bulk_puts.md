# Revocations were refused with the put that began their bulk request

**Found by** reading the manual, which listed it as a limit.

**Symptom** Under overload, a router answered such a request with 429 and applied none of its permission changes.

**Cause** A router chooses the class from the first line, before it reads the body.

**Fix** After a refusal, the router streams the body and keeps only deletes, ACLs, memberships and erasures. Those run in the class of large
permission requests, and the other lines get 429. A body with a reset is still refused whole, because no line may pass one; that counts toward
`GenswitchRevocationsFailing`.

**Test** `router.TestPermissionChangesPassTheRefusedPutsOfTheirRequest`, `router.TestRefusedBulkCountsItsPermissionChanges`.

**Cost** The 429 of a bulk request follows its upload, which the router used to read and drop afterward.
