# A restore takes a request for each new member

**Found by** an independent model-run test of [the import's order of new members](new_member_passes_refused_revocation.md), which caused it.

**Symptom** A backup that alternates edits, their ACLs and new members restores 5 to 60 times more slowly than with 954f6d7.

**Cause** Each such member ends its batch.

**Fix** None. With full batches that the router wrote in stages, 4,000 such rounds took 0.8 s instead of 16.5 s on a loaded machine, but that [leaked, and was reverted](bulk_stages_regressions.md).

**Test** `restore_sends_request_for_each_member`, an expected failure.

**Rejected** Sending all of a batch's members in a second request: a put with a deny would pass the addition to its denied group.
