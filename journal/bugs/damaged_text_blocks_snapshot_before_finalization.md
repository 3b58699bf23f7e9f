# Before the finalization, one damaged text blocks every snapshot of its partition

**Found by** the model that wrote [the fix for snapshots](unreadable_text_keeps_replica_lagging.md), as its limit.

**Symptom** A text is damaged on both running replicas. The third, which needs a snapshot, does not catch up.

**Cause** Omitting a text needs cluster version 2, since 5489277e would store the empty frame as an intact text.

**Fix** Open: not reached.

**Test** The script, an expected failure. Its control finalizes the upgrade first.
