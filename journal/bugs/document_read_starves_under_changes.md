# A read of a split organization's document ended in 503 under constant changes

**Found by** a model's reading of the code, and reproduced by a model-run test.

**Symptom.** With eight writers on a document and eight on one membership of its reader, a `GET` as that user could time out, although the ACL allowed `everyone`.

**Cause.** The router repeated its reads until either the whole document or all of the user's memberships had stayed unchanged.

**Fix.** A readable document is returned if the user has meanwhile lost none of its allowed groups and gained none of its denied ones, which the home partition knows from
[its recent membership writes](feed_readers_starve_export.md). An unreadable one needs only an unchanged ACL.

**Test.** `router.TestDocumentReadEndsUnderConstantChanges` and `replica.TestRevocationsAreSufficientOnlyIfTheyCannotGrantAccess`.

**Cost.** None without a concurrent membership write.

**Still open.** The read is 503 if every round trip meets both an edit and a possible revocation for that user, or both a write of an unreadable document's ACL and one of the user's memberships.
