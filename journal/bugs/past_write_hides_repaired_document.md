# A mistake known only from `past_writes` deleted a repaired document

**Found by** an independent model-run test of [the fix for copies](copy_spreads_unnamed_mistake.md), which caused it.

**Symptom** A standby knew of a superseded put or ACL at 1,000 that its primary's repair omitted. After the two exchanged backups, the primary had a delete or an empty ACL at 999, which nobody had written, and was stuck again.

**Cause** The standby lacks that write's payload, so a removal is its placeholder. The primary took it for a real removal, which applies even if it may be a mistake.

**Fix** A placeholder's `original_position` has the timestamp 1, and that of a real past write 2. The importer decides a placeholder as it would the lost write: `superseded`, with that write as `lost_version`.

**Test** `TestRandomBackupExchangesUndoNoRepair`, `TestPastWriteThatSurvivesARepairDoesNotSilentlyUndoIt`. `TestRemovalFromPastWritesReachesTheRepairedCluster` shows that a real removal still applies.

**Cost** The standby itself still hides the document and reports that, since the write that the repair did not name may be a revocation. If it is one, the primary now only reports it.

**Open** That is `past_write_hides_repaired_document`, an expected failure. If the write at 1,000 is a correct redaction or revocation, the standby gets the same lines, and must not show the repair's value.

**Failed attempts** Letting a repair with an unknown history discard the writes that are known only from `past_writes` failed [the differential test](crossing_repairs_discard_value.md):
in 5 of 30,000 histories, an ACL that the source had replaced was in effect again, without a report.
