# A repair revived a document whose delete was forgotten

**Found by** a review of the design, and reproduced by an independent model-run test of backups.

**Symptom** A repair to version 8 undid a delete at 9 on a restored cluster, after an upgrade, and below four groups of mistaken versions. With timestamps as versions it also discarded a narrowed ACL above its midpoint.

**Cause** A register kept three past writes and took them for all. The midpoint guessed which were mistakes.

**Fix** A repair discards the versions from `min_stuck_version`, by default the stuck one. If it could undo a write outside that interval, it is a 409 that changes nothing, and names the `min_stuck_version` that would succeed.
The register has the delete in all three cases:

- It merges the writes that it forgets into ranges, but never hides a removal behind another write, and merges versions of different units last.
- The line of a register with an implausible version has its `past_writes`, which a copy adds to its own.
- For a register from before the upgrade, the leader searches the legacy records that its log retains, and adds [their writes](repair_ignores_logged_revocations.md) to the repair's record.

If such a removal supersedes the repair's write, every interval ends in it. So it is applied without `min_stuck_version`, unless a plausible write may follow it. The highest implausible write that this discards is the result's `lost_version`.

**Test** `TestRepairDiscardsOnlyTheNamedVersions`, `TestRepairOfUnknownHistoryNeedsMinStuckVersion`, `TestOutdatedRepairAppliesARemovalWithoutMinStuckVersion`, `TestRemovalBelowAPlausibleWriteNeedsMinStuckVersion`,
`TestRepairAppliesARemovalThatOnlyTheLogHas`, `TestRepairAppliesTheRemovalsThatAnEarlierReleaseSuperseded`.

**Cost** Several mistakes, and restored or upgraded registers, need the new parameter. Every register stores its current write in its history too. Log records have version 3.
Until the log has dropped its legacy records, repairing a register with an unknown history reads them. That took 0.23 s for 500 MiB of bulk requests in one run.
After the truncation, or if the search exceeds 2 s, [the delete is unknown](k1_delete_superseded_under_old_release.md).
If an unknown put followed the removal, the document stays deleted until the source sends it again; the result `superseded` tells that the repair's value was outdated.

**Failed attempts** At first all three cases were refused. That revived nothing, but left the deleted document readable at its stuck version.
Hiding the document with each refusal was considered. A 409 would then destroy a text, in the far more common history without a delete.
