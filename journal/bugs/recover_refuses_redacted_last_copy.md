# `recover` never ended if the last copy had erased ahead of its log

**Found by** an independent model-run check of the replication fixes.

**Symptom** `recover` exited with 4, "waits for a snapshot after a missed erasure", at every attempt.

**Cause** [The fix for erased text in last copies](last_copy_keeps_erased_data.md) caused it. A redacted state answers again only after a later entry. A new leader appends one, but a detached replica has no leader, and refused the split that would have been its next entry.

**Fix** A detached replica that is redacted appends an empty entry.

**Test** `TestRemovalWaitsWhileReplicaMayHoldLastCopyOfSplit`, and the case of this name.

**Cost** None.
