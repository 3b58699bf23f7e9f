# `restore activate` silently kept the previous route of a pruned backup

**Found by** an independent model-run check of [the fix for routes](activation_keeps_route_of_failed_backup.md). 5489277e has it.

**Symptom** The target opened during a build, without a warning, and stayed on the generation from before the backup's cutover.

**Cause** A manifest that could not be read counted as one that needs no build.

**Fix** The activation warns that the route may be older. It cannot wait, since only the manifest has the route.

**Test** `backup.TestActivationWarnsOfAPrunedManifest`, and the case of this name.

**Cost** The operator must cut over. The warning also appears if the target has the backup's route already.
