# A one-second burst of deletes stopped a partition for a minute

**Found by** an independent model-run test of overload.

**Symptom** After 1,500 requests that each deleted 30 documents with wide ACLs, another organization's revocations got 503 for up to 60 s.

**Cause** Each delete [rewrote the ACL](wide_acl_out_of_memory.md). Small permission records [passed no limiter](acl_flood_refuses_revocations.md). A
record's ticket also ended with its caller's timeout, so retries lengthened the backlog.

**Fix** Those two fixes. A ticket now lasts until its record is applied or abandoned.

**Test** Those of both entries, and `changelog.TestActionWaitsForProposalWhoseCallerLeft`.

**Cost** A leader that cannot apply answers 429 sooner.
