# An idle cluster refused concurrent deletes of documents with wide ACLs

**Found by** an independent model-run review of the limits.

**Symptom** With 100 clients and ACLs of 3,200 names, 58 of 200 deletes got 429 at once.

**Cause** A delete is [charged for its stored ACL](wide_acl_out_of_memory.md), up to 2 MiB. That also counted toward the bytes of the queue, which thus held 64.

**Fix** That charge counts only while the record runs. A waiting delete holds none of those bytes.

**Test** `TestACLWorkOfWaitingDeletesDoesNotFillTheQueue`.

**Cost** Under overload, such a delete waits 2 s for its 429.
