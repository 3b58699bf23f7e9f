# A copy's backup spread a mistake that a repair had not named

**Found by** the model of random histories across upgrades, and a review of [the fix for standbys](standby_repair_after_upgrade_voids_revocations.md), which caused the first case.
This entry also covers `backup_of_copy_spreads_mistake_below_midpoint`.

**Symptom** A register had mistakes at 1,000 and at a timestamp, and its repair to version 7 named only the second. The backup of an outdated copy then applied the first again.
A copy that imported such a repair kept its mistake, and exported it as a write that followed the repair.

**Cause** Such a line was doubted only if its position preceded the repair, but a copy assigns new positions.

**Fix** Below the interval of a repair that may omit mistakes, a version that more than doubles the register's and is over 50 above it is doubted at any position (`isLikelyOmittedMistake`).
The line has `lost_version`, and applies only if it hides a document. A copy discards such an earlier write when it imports the repair, and reports that.

**Test** `TestCopySpreadsNoMistakeThatARepairOmits`, `TestCopyDiscardsAMistakeThatARepairOmits`.

**Cost** This is a threshold. A primary's correct write that jumps so far is reported on a standby that has its own repair, and must be sent to it directly, once.
A copy keeps a mistaken delete or empty ACL. It reports that, but unless it is then repaired, its backup carries that write with the repair.

**Open** A nearer mistake is still applied (`copy_spreads_nearby_mistake`). Take a restored register, repaired from a timestamp to 7, and a later line `put` at 20 without `repair`.
In one history an outdated copy has just imported a mistake at 20, and the line must lose. In the other a primary that never had the timestamp has just taken a correct write at 20, and the line must win.
The register and the line are the same in both. Refusing both would end a standby's replication of that register for good. Only the operator knows, and says so with `min_stuck_version`.

**Failed attempts** Exporting each replayed write's original position would be exact, for copies that run this version. It was not built: the feed of a restored cluster would no longer equal its source's
apart from positions, which the conformance check requires, and earlier releases would refuse its lines.
