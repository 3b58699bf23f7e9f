# A backup of a restored copy undid a repair made under 0.1.0

**Found by** an independent model-run test of the repair fixes.

**Symptom** A copy was restored from before the repair. Importing its backup into the live cluster revived a deleted document. Also, an attribute update that was imported before the 0.1.0 backup of its repaired put voided that put.

**Cause** A line without `repair` counted as repaired if its position followed the reset's, but a copy assigns new positions. A register that learned the reset from another line never learned its position.

**Fix** `inferRepairs` trusts the position only while the register follows a feed whose reset it has replayed, and the version is plausible. Otherwise the line is superseded with `lost_version`, or applied with it if it can only hide the document. A repeated reset supplies its position.
The model also showed that a repair of record version 1 omits from its interval the mistakes that it did not know. An earlier line above the repaired value is now treated the same way.

**Test** `TestBackupOfAnOutdatedCopyKeepsAnUnmarkedRepair`, `TestUnmarkedBackupRestoresThePutBelowANewerAttributeUpdate`, `TestMistakeBelowTheIntervalOfALegacyRepairIsReported`, `TestRandomHistoriesAcrossUpgrades`.

**Cost** An increment of 0.1.0 in which a repaired register is stuck again at an implausible version is reported, and that write is not applied.

**Failed attempts** A mark in new backups was considered. It would miss the copies that run an earlier release, and relays of the feed.
