# A write known only from `past_writes` silently undid a repair

**Found by** an independent model-run test of [the fix for copies](copy_spreads_unnamed_mistake.md), which caused it.

**Symptom** A standby knew of a superseded grant that its primary's repair omitted. Importing that repair made the grant its value, with `lost_version`. Its backup then applied the grant on the primary, without an error.

**Cause** A past write has no position, and a line's `original_position` of 0 counts as absent. The removal that stands in for a lost put or ACL never had one either.

**Fix** Such a write is exported with the least position, and that removal with the position of the lost write. The primary keeps its membership and reports the line.

**Test** `TestPastWriteThatSurvivesARepairDoesNotSilentlyUndoIt`.

**Cost** The standby still prefers the acknowledged write that the repair did not name, and reports that. For a document, that means a delete or an empty ACL, which [stays on the standby](past_write_hides_repaired_document.md).
