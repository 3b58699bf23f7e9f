# The feeder did not drain a million entries for 500 keys

**Found by** a check of [the bounded claim](feeder_claim_exceeds_read_timeout.md), with revocations in the backlog.

**Symptom** On two shared cores, no entry left the outbox in 90 s, and 39 statements failed.

**Cause** Each statement changed a bounded number of rows, but read the whole backlog: the claim through a bitmap scan and through every entry of its keys, the deletion likewise. Deletions also waited for each other's locks. Leases then expired, which added claims.

**Fix** A claim takes its keys' entries from the next 5,000 of its queue. A deletion ends at most 10,000 further revocations through their own index, and skips locked rows. A put keeps an entry while some may remain, also in a locked row, whose deletion may abort. Bitmap scans are off.

| Step, one run each | Result |
| --- | --- |
| Smaller batches, a bounded deletion without waits, no bitmap scans | 619,000 entries in 92 s, with 14 failed statements |
| Also the claim by queue order, and the index | All in 42 s, without an error |

**Test** `TestPutDeletesItsRevocationsInBoundedSteps`, and the script for the plans.

**Cost** One more index on revocations. Without it, an outbox still works.
