# Each gate repaired the segments of only one organization

**Found by** an independent model-run check of [the fix that caused it](gate_reports_damaged_block_as_deleted_text.md).

**Symptom** Two replicas had damaged segments in eight organizations, and eight cutovers failed in a row.

**Cause** The comparison ended at the first damaged segment.

**Fix** It continues, and reports the damage at its end.

**Test** `TestAuditOfDamagedSegmentIsVoidAndRepairsIt`, and the case of this name.

**Cost** None.
