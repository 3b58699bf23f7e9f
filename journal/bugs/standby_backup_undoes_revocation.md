# A lagging standby's backup undid a revocation or an edit

**Found by** an independent model-run test of recent fixes. This entry also covers `standby_backup_silently_restores_old_text`.

**Symptom** A standby with its own repair to version 8 imported the primary's version 9. Its backup then replaced the primary's version 69 in a third cluster. Sending 69 again was a 409,
and under an attribute update at 70 the loss was not reported.

**Cause** [An attempted fix](copy_spreads_unnamed_mistake.md) took a gap of over 50 versions for a mistake, but a backup holds only the last of many edits.
Every discarded write was [refused when repeated](small_mistake_replayed_without_position.md), and a lost version was compared with attribute updates too.

**Fix** That threshold is removed. A plausible write that is discarded with `lost_version` can be sent again, and a higher attribute update no longer suppresses that report.

**Test** `TestStandbyRepairDiscardsNoLaterWriteOfThePrimary`, `TestWriteThatIsReportedAsLostCanBeSentAgain`, `TestLostPutIsReportedBelowAnAttributeUpdate`.

**Cost** `copy_spreads_unnamed_mistake` and `backup_of_copy_spreads_mistake_below_midpoint` were open again until [the feed carried past writes](copy_spreads_unnamed_mistake.md). They need a repair that omits a mistake; this bug needed only correct edits.
A discarded attribute update can be reported although a higher one supersedes it.
