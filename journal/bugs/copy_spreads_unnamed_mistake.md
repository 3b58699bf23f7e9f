# A copy's backup spread a mistake that a repair had not named

**Found by** the model of random histories across upgrades, and a review of [the fix for standbys](standby_repair_after_upgrade_voids_revocations.md), which caused the first case.
This entry also covers `copy_spreads_nearby_mistake` and `backup_of_copy_spreads_mistake_below_midpoint`.

**Symptom** A register had mistakes at 1,000 (or 20) and at a timestamp. After a restore, its repair to version 7 named only the second, and the backup of an outdated copy applied the first again.
A copy that imported such a repair kept its mistake, and exported it as a write that followed the repair.

**Cause** A line omitted what its cluster knew: the versions below a stuck write, and that a write had only survived a repair.

**Fix** The line of a register with an implausible version has `past_writes`. A restored register then refuses the same repairs as its source, and its 409 names the lowest mistake.
A write that may be a mistake which its repairs omit is exported with its `original_position`, so the importer decides it as it would the original line: `superseded`, with `lost_version`.
Plausibility only selects the lines that have `past_writes`. It discards nothing.

**Test** `TestRepairOfARestoredRegisterNamesTheEarlierMistakesOfItsSource`, `TestCopySpreadsNoMistakeThatHasSurvivedARepair`, and `checkRestores` in `TestRandomHistoriesOfRepairsAndReplays`.

**Cost** Earlier releases refuse those lines, so a standby is upgraded before its primary. That includes every register that has passed from counters to timestamps.
A copy still counts its history as unknown, and keeps the rules for that: a write that is superseded later does not move its register in the feed.

**Open** A plausible stuck version has no `past_writes`, nor has a line or register of an earlier release (`copy_spreads_unnamed_mistake`, an expected failure). Take a register that was restored from the line `put` at 5,000,
and repaired with a delete at 7 and `min_stuck_version` 5,000. It then gets the line `put` at 20, without `repair`, at a later position:

| | The register's source had | The line comes from | It must |
| --- | --- | --- | --- |
| A | Mistakes at 20 and 5,000 | A copy that has just imported the first | Lose |
| B | A mistake at 5,000 | A primary that never had it, and has reached 20 by correct edits | Win |

All requests are equal in both. Refusing both would end a standby's replication of that register. In A the operator has confirmed, wrongly, that no lower version was a mistake.
For data of this version, `past_writes` on every line would separate them, but that attempt failed.

**Failed attempts** Doubting a version that more than doubles the register's, and is over 50 above it, [discarded correct writes](standby_backup_undoes_revocation.md).
Listing only the writes below a line's version lost the range of its own write, which the model showed with 500 seeds.
With `past_writes` on every line, 9,000 histories of [the differential test](crossing_repairs_discard_value.md) gained the correct value 7 times and lost it 8 times, mostly to a removal.
The line of every edited document would also change, so that 6ac343d could not import an ordinary backup.
