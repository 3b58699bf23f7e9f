# A former primary's backup undid a repair that named its mistake

**Found by** an independent model-run test of repairs across a failover. This entry also covers `former_primary_silently_keeps_mistaken_removal`.

**Symptom** A source sent timestamps as versions before and after a failover. The new primary repaired both, and the former one imported that, with `lost_version`.
Its next backup then made a revoked document readable on the new primary, and revived a deleted one, with exit code 0. If the mistake was an attribute update or a removal, the first import could be silent too.

**Cause** A replayed repair spares the direct writes in its interval, and moves them behind itself in the feed. Their lines then seemed to follow the repair, and won by version.

**Fix** Such a write has a flag, and its line has `original_position`, also in the backups of its copies. A register that got the repair elsewhere keeps its value, and reports the line.
Only a plausible delete or empty ACL applies. The import of a repair reports every implausible write that it spares.
The flag belongs to the write: the register's own flag is cleared by the repair's put, while a mistaken attribute update remains.

**Test** `TestRandomBackupExchangesUndoNoRepair`, `TestPlausibleWriteInsideAReplayedIntervalIsAppliedOrReported`, `TestSparedRemovalWithAnImplausibleVersionIsReported`, `TestMistakeThatRecordVersion2SparedUndoesNoRepair`.

**Cost** A correct direct write inside the interval no longer reaches the repaired cluster through a backup. It has `lost_version` there, and has to be sent again.

**Limits** A write that a record before version 3 spared has no flag. It is recognized unless it is an attribute update or its register has several repairs.

**Open** If the interval starts at the repair's own version, a plausible removal inside it counts as correct on both clusters (`spared_removal_undoes_wide_repair`, an expected failure).
Such an interval contains every later correct version too, so a correct removal gives the same requests.
If the repair discarded an equal removal, the first import on each cluster reports it (`TestSparedRemovalIsReportedIfTheRepairDiscardedAnEqualOne`). One that the repair never saw is silent.

**Failed attempts** Reporting every spared removal of a member failed `TestReplayedRepairKeepsNewerDirectWrites`: the import then asks to send again a grant that was rightly revoked.
Refusing a spared removal that is among `discarded_hashes` failed [the differential test](crossing_repairs_discard_value.md). In 45,000 histories of a membership with mistakes a few versions ahead,
it kept 37 repairs, but refused 4 correct removals whose source had reached the mistaken version.

**Rejected** Refusing the repair's line, as for a direct write at `stuck_version`. The spared write may be correct, and a replayed mistake above it would then stay in effect.
