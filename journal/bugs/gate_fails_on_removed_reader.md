# A gate reported missing documents on a reader that was being removed

**Found by** an independent model-run check of a history under faults.

**Symptom** `documents` failed with 3,079 missing documents, although both generations had them.

**Cause** The removal released the segment files before the audit had pinned them, and an unreadable segment lists no documents.

**Fix** A replica whose generations were closed during its audit, by a removal or a snapshot, counts as unreachable.

**Test** `replica.TestReplicaThatIsRemovedDuringItsAuditCountsAsUnreachable`.

**Cost** None.
