# A repair revived a document whose delete was forgotten

**Found by** a review of the design, and reproduced by an independent model-run test of backups.

**Symptom** A repair to version 8 undid a delete at 9 on a restored cluster, after an upgrade, and below four groups of mistaken versions. With timestamps as versions it also discarded a narrowed ACL above its midpoint.

**Cause** A register kept three past writes and took them for all. The midpoint guessed which were mistakes.

**Fix** A repair discards only the versions from `min_stuck_version`, by default the stuck one. A register merges the writes that it forgets into ranges, but never hides a removal behind another write.
Replayed writes and those from before the upgrade have an unknown history, and the feed carries the highest removal below an implausible version. A repair that could undo a write outside its interval is a 409 that changes nothing, and names the `min_stuck_version` that would succeed.

**Test** `TestRepairDiscardsOnlyTheNamedVersions`, `TestRepairOfUnknownHistoryNeedsMinStuckVersion`, `TestRepairAppliesARemovalBelowManyMistakes`, `TestRepairOfARestoredRegisterAppliesTheRemovalOfItsSource`.

**Cost** Several mistakes, and restored or upgraded registers, need the new parameter. Every register stores its current write in its history too.
Release 0.1.0 stored no trace of a superseded delete, so a confirmed repair with an outdated version still undoes one.
