# A read of a split organization's document ended in 503 under constant changes

**Found by** a model's reading of the code, and reproduced by a model-run test.

**Symptom.** With eight writers on a document and eight on one membership of its reader, a `GET` as that user could time out, although the ACL allowed `everyone`.

**Cause.** The router repeated its reads until either the whole document or all of the user's memberships had stayed unchanged.

**Fix.** A readable document is returned if the user has meanwhile kept one of its allowed principals and gained none of its denied ones, which the home partition knows from
[its recent membership writes](feed_readers_starve_export.md). An unreadable one is 404 if its ACL is unchanged, or if the user has kept a denied principal or never held an allowed one.

**Test.** `router.TestDocumentReadEndsUnderConstantChanges`, `router.TestDocumentReadIgnoresChangesThatCannotAlterAccess` and `replica.TestRevocationsAreSufficientOnlyIfTheyCannotGrantAccess`.

**Cost.** None without a concurrent membership write.

**Fixed later** by [a hold of the document](../cuts.md#a-read-under-a-hold). The read was 503 if every round trip meets both a write of the document and a membership write that can alter the user's access to it.
The two logs do not tell whether the version that was read existed while the user had access, so a 200 could leak. A 404 would be wrong if she never lacked it.

**Failed attempts.** Judging each principal of the ACL separately ended the 503s for a user with a second allowed principal or with none (3 of 6 reads before, 0 after, in each case), but not for one whose only group changes.
On paper: holding membership writes, as [an export does](export_fails_while_denied_group_changes.md), would let a user's reads delay her own revocation.
Also on paper: ignoring a removal that the same record undoes would help only when both writes share a request, as in the script. Under an unchanged ACL, the home partition could decide
whether she lacked access at any instant, but that needs its past membership graphs and a change of the protocol.
