# `restore activate` opened with the route of a backup that had failed to load

**Found by** an independent model-run check of the latest fixes. 5489277e has it.

**Symptom** The target opened with the data of backup 1 and the route of backup 2. The generation for a rollback was gone, and a search missed a hit.

**Cause** The loader mirrored a backup's generations and route before it had loaded that backup. The fixes of
[two](earlier_backup_opens_with_later_route.md) [earlier](later_erasure_keeps_route_of_failed_backup.md) symptoms only mirrored them back on one path each.

**Fix** A restore mirrors only its last complete backup, first in the map update that commits it. One without a complete backup cannot be activated,
so it still builds the generations before it loads. `restore activate` waits for the build, as `--activate` does. Only a promotion, or an activation
that cannot read the manifest, opens without it. A first draft let a second `restore activate` skip the build, which made that call unsafe to repeat.

**Test** `backup.TestBackupThatFailsToLoadIsNotMirrored`, `backup.TestActivationWaitsForTheBuildOfItsBackup`, and the case of this name.

**Cost** A build starts after its increment has been loaded instead of before. `restore activate` no longer ends the wait for a build in a restore
that does not follow, so a low disk delays it until there is space. It also reads one manifest, for at most 3 s.
