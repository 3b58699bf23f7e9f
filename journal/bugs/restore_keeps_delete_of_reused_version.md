# A restore silently kept a delete whose version a repair had reused

**Found by** the model of random histories across upgrades.

**Symptom** A document was deleted at version 8 under 0.1.0, got stuck at 12, and was repaired by 6ac343d with a put at 8. Importing the backups from before and after left it deleted, with exit code 0.

**Cause** Only a higher version counted as a write that the repair may not have known, but a removal also wins at an equal one.

**Fix** The line has `lost_version`, in either order, so `import` lists it as refused and exits with 5. No rule is right for both of these histories:

| | The source system | Requests to the cluster | The restored document must be |
| --- | --- | --- | --- |
| A | Has the document at version 8. The delete was a mistake. | Delete at 8, backup, put at 12, upgrade, repair with a put at 8, backup | Live |
| B | Deleted it at version 8. The repair's value was outdated, and [revived it](k1_delete_superseded_under_old_release.md). | The same | Deleted |

The requests are equal, so the backups are too. The delete stays, since a removal wins at an equal version, and applying the put would revive an acknowledged delete in B.

**Test** `TestRemovalAtTheVersionThatARepairReusedIsReported`. `restore_keeps_delete_of_reused_version`, an expected failure, has history A.

**Cost** In A, the source has to send the document with a higher version.
