# The restore of one organization failed while the controller lacked the mount

**Symptom** `restore --org` failed, although two of three nodes had the mount.

**Fix** The controller passes its leadership on. [Another entry](controller_without_mount_fails_schedule.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
