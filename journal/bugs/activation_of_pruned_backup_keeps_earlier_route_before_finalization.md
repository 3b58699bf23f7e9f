# Before the finalization, `restore activate` keeps the previous route of a pruned backup

**Found by** the model that wrote [the fix for cluster version 2](activation_of_pruned_backup_keeps_earlier_route.md), as its limit.

**Symptom** The primary prunes the loaded backup during the target's build. The target opens on the generation from before that backup's cutover, with a warning.

**Cause** At cluster version 1, only the manifest has the pending route.

**Fix** Open: not reached.

**Test** The script, an expected failure. Its control omits the pruning.
