# A copy's backup spreads a mistake that a repair has not named

**Found by** the model of random histories across upgrades, and a review of [the fix for standbys](standby_repair_after_upgrade_voids_revocations.md), which caused the first case.
This entry also covers `backup_of_copy_spreads_mistake_below_midpoint`.

**Symptom** A register had mistakes at 1,000 and at a timestamp, and its repair to version 7 named only the second. The backup of an outdated copy then applied the first again.
A copy that imported such a repair kept its mistake, and exported it as a write that followed the repair.

**Cause** Such a line was doubted only if its position preceded the repair, but a copy assigns new positions.

**Fix** None. Take a restored register, repaired from a timestamp to 7, and a later line `put` at 1,000 without `repair`. In one history an outdated copy has just imported that mistake, and the line must lose.
In the other a primary that never had the timestamp has reached 1,000 by correct edits, and the line must win. In today's feed format, the register and the line are the same in both.
Refusing both would end a standby's replication of that register. An operator who knows the mistake names it with `min_stuck_version`.

This proves nothing about other formats. Exporting each replayed write's original position would separate the two, for copies that run this version. It was not built: it changes the public feed, earlier releases
would refuse its lines, and the feed of a restored cluster would no longer equal its source's apart from positions, which the conformance check requires.

**Test** Both cases are expected failures.

**Failed attempts** Doubting a version that more than doubles the register's, and is over 50 above it, made both cases pass. It was undone, because it [discarded correct writes](standby_backup_undoes_revocation.md).
