# A schedule failed while only the controller's mount hung

**Found by** the model that wrote [the fix for an absent mount](controller_without_mount_fails_schedule.md), and then reproduced on processes.

**Symptom** Two of three nodes could read the repository, and no scheduled backup was taken.

**Cause** Only an absent or forbidden repository moved the leadership.

**Fix** A schedule also passes it on after any other failure to open a directory, if two voters read it. Object storage is left out, since its sporadic errors would move the leadership at random.

**Test** The case of this name, also with `--hang`.

**Cost** With a hang, the case took 100 s instead of 7. The restore of one organization still fails on such a controller, because its request ends before that.
