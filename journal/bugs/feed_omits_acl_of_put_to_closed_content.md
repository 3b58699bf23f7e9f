# The feed omitted the ACL and the attribute update of closed content

**Found by** an independent check of recorded histories, in all four runs that had repairs ([details](../promise-check.md#repairs-cuts-and-restores)).

**Symptom.** A repair of a document's content begins, and a put with a new ACL is acknowledged. The next page is `caught_up`, and has only `reset_content`.
Its reader keeps the previous ACL until a later change carries the current one. A repair that completes with a delete does not.
An attribute update also appeared as `reset_content`, and was in no later page if the repair completed with a lower version.

**Cause.** The content and the ACL share the put's position, and a position yields one change. The reset had no ACL.

**Fix.** That `reset_content` has `acl`, as the put would. A second change would have needed a second position. An attribute update appears as itself.

**Test.** `e2e.TestFeedHasACLAndAttributesOfClosedContent`.
