# `restore activate` silently kept the previous route of a pruned backup

**Found by** an independent model-run check of [the fix for routes](activation_keeps_route_of_failed_backup.md). 5489277e has it.

**Symptom** The target opened during a build, without a warning, and stayed on the generation from before the backup's cutover.

**Cause** A manifest that could not be read counted as one that needs no build.

**Failed fix** The activation warned that the route may be older, and still opened with it.

**Fix** From cluster version 2 on, the map keeps the generations and the route of the last complete backup while they wait for a build. An activation uses those if the manifest is missing or damaged.

**Test** `backup.TestActivationWaitsForThePendingRouteOfAPrunedManifest`, and the case of this name.

**Cost** A second copy of the schemes in the map during that build. The warning remains at version 1, and if the target has the backup's route already.
