# Under a flood of edits, nodes refused a third of batched revocations

**Found by** an independent model-run test of overload.

**Symptom** 32 to 42% of the requests with 200 `set_acl` lines got 429, and about 1% of the edits.

**Cause** The limiter of those batches followed the window, which the edits shrank to one record and a pause.

**Fix** It has a fixed capacity and no pause, and an operation costs 1 KiB there, since it is not indexed. The limiters of text yield to both limiters
of permission changes.

**Test** `replica.TestSmallestWindowLimitsNoBatchOfPermissionChanges`.

**Cost** An import of ACLs no longer slows down for searches. It has up to 3,000 operations in flight on a node, also on an idle one.
