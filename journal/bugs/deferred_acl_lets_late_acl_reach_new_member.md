# A deferred ACL let a late, older one reach a new member

**Found by** an independent model-run test of histories under faults.

**Symptom** In a split organization, a request added a member before its earlier puts, whose ACLs repeated the stored lists. Another sender's older, wider ACL then applied, and the member read 7 of 8 tickets.

**Cause** Above 16 alternations, the router wrote such puts after the memberships. It overlooked that their higher ACL version is what supersedes a late ACL.

**Fix** No edit is deferred. `ingest/deferral.go` is deleted.

**Test** `ingest.TestEveryPutPrecedesALaterMembership`.

**Cost** Each alternation between memberships and puts of other partitions costs a round trip again: about 10 s for 2,000, instead of 0.5 s, on the prototype.
