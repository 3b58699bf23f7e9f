# A restore silently kept a delete whose version a repair had reused

**Found by** the model of random histories across upgrades.

**Symptom** A document was deleted at version 8 under 0.1.0, got stuck, and was repaired with a put at 8. Importing the backups from before and after left it deleted, with exit code 0.

**Cause** Only a higher version counted as a write that the repair may not have known, but a removal also wins at an equal one.

**Fix** The line has `lost_version`, in either order, so `import` lists it and exits with 5. The delete stays: the same two lines arrive if it is correct and the repair's value is outdated, and applying the put would then revive a deleted document.

**Test** `TestRemovalAtTheVersionThatARepairReusedIsReported`.

**Cost** If the put was correct, the source has to send it with a higher version.

**Open** The report is no fix: the restore still lacks the document. `restore_keeps_delete_of_reused_version` is an expected failure.
