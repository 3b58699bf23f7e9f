# A bulk request hid acknowledged documents for 10 s without a fault

**Found by** an independent model-run test of writes and permissions.

**Symptom** A request edited 20 documents, and went on with 8,000 pairs of an ACL and a membership. Searches found 3 of the 20 until it ended.

**Cause** The router hid the documents and deferred their edits behind the last membership change, while the ACLs still cost one commit each.

**Fix** No edit is deferred. `ingest/deferral.go` is deleted.

**Test** `ingest.TestEveryPutPrecedesALaterMembership`.

**Cost** Each alternation between memberships and puts of other partitions costs a round trip again: about 10 s for 2,000, instead of 0.5 s, on the prototype.
