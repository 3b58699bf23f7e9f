# Schedules and restores of one organization failed while the controller lacked the mount

**Found by** the model that wrote [the fix for a standby](controller_without_mount_stops_standby.md), and then reproduced on processes.

**Symptom** Two of three nodes had the mount. No scheduled backup was taken, and `restore --org` failed (`controller_without_mount_fails_org_restore`).

**Cause** Only a standby passed the leadership on, for fear that two repositories would each ask for another leader.

**Fix** A schedule, a loader and the creation of a restore do so too when the repository is absent or outside the node's roots. The successor must open every used repository that the controller can, so the leadership does not alternate.
Two voters must read the repository, since a single one could have another in its local directory.

**Test** `backup.TestControllerWithoutARepositoryPassesItsLeadershipOnlyIfNoOtherIsLost`, and both cases.

**Cost** The request gets 503 until the leadership has moved, and the command repeats it. A controller whose mount is silent, rather than absent, still fails a schedule and a restore of one organization, and reports that.
