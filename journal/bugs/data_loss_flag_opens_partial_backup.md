# `--accept-data-loss` opened a part of a backup after a second `recover`

**Found by** an independent model-run test of the fixes to restores.

**Symptom** The second recovery took another copyset back to the middle of the upload. The flag opened it, and a denied user read documents of organizations that are not split.

**Cause** A regression of [the flag](missed_empty_backup_forces_erasure.md), which had been accepted as its cost: a second recovery did not release the restore that waits for it, so that restore replaced the partial progress.

**Fix** That restore is released like any undecided one. Its ended record keeps the finding, so its successor needs the flag too, unless it is refused.

**Test** `restore.TestSecondRecoveryInspectsAScopeWithOutdatedMembershipsAgain`, and the case of this name.

**Cost** None. The advice still names no organization, since the controller has only its hash.
