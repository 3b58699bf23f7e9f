# A deferred put let a late, older one reach a new member

**Found by** an independent model-run test of histories under faults.

**Symptom** In a split organization, a request added a member before its earlier puts of new documents. Another sender's older, unredacted puts then applied, and the member read 7 of 8.

**Cause** Above 16 alternations, the router wrote such puts after the memberships. It hid no document without readers, although another sender can bring the first ones.

**Fix** No edit is deferred. `ingest/deferral.go` is deleted.

**Test** `ingest.TestEveryPutPrecedesALaterMembership`.

**Cost** Each alternation between memberships and puts of other partitions costs a round trip again: about 10 s for 2,000, instead of 0.5 s, on the prototype.
