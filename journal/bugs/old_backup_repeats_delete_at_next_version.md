# An old backup repeats a mistaken delete at the next version

**Found by** the model of random histories across upgrades.

**Symptom** A standby imported a repair to version 8 under 0.1.0, at its own time T. After its upgrade, an older backup with the mistaken delete at 9 deletes the document.

**Cause** 0.1.0 stored neither the stuck version nor the source's position of the reset, so the register holds only the count 1, T and the put at 8.

**Fix** No rule is right for both of these histories of the primary, with the same times 1 < 2 < 3 < T:

| | Time 1 | Time 2 | Time 3 | The delete must |
| --- | --- | --- | --- | --- |
| This case | | Mistaken delete at 9, backup B | Repair to 8, backup A | Lose |
| [The upgraded standby](k16_replay_without_repair_counts.md) | Repair to 8, backup A | Correct delete at 9, backup B | | Win |

A is a full backup, and B an increment from a position between times 1 and 2. The standby imports A, is upgraded, and imports B. It stores neither A's positions nor its trailer, so its state is the same in both, and so is the file B.
A refusal or a report in the first history is therefore also one in the second. The second history is an ordinary increment and the first needs a mistake that skips no version,
so the delete applies. That can hide a document, but never revives one. Importing A again before B supplies the reset's position, and decides it.

**Open** If B is a full backup, its lack of a `reset_content` line excludes the second history, but not a third: another cluster, which never had the mistake, took the put at 8 and a correct delete at 9.
The full backups that 0.1.0 wrote for the first and third had the same lines apart from their positions, and neither names its cluster. Refusing the delete would therefore revive a deleted document.

**Test** `old_backup_repeats_delete_at_next_version`, an expected failure. `TestUpgradedStandbyFollowsUnmarkedIncrements` has the second history.

**Failed attempts** Reporting the delete with `lost_version` was built and undone. The ordinary increment of the second history then made `import` exit with 5, where `k16_replay_without_repair_counts` requires 0.
