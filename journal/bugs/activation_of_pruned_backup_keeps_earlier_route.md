# `restore activate` silently kept the previous route of a pruned backup

**Found by** an independent model-run check of [the fix for routes](activation_keeps_route_of_failed_backup.md). 5489277e has it.

**Symptom** The target opened during a build, without a warning, and stayed on the generation from before the backup's cutover.

**Cause** A manifest that could not be read counted as one that needs no build.

**Still open** The activation now warns that the route may be older, which is no fix, so the script accepts no warning. To wait, the restore would have to store the route, which only the manifest has.

**Test** `backup.TestActivationWarnsOfAPrunedManifest`, and the case of this name.

**Cost** The operator must cut over. The warning also appears if the target has the backup's route already.
