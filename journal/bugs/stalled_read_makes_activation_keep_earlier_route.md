# One stalled read made `restore activate` keep the previous route

**Found by** an independent model-run check of [the fix for routes](activation_keeps_route_of_failed_backup.md).

**Symptom** The storage delayed one read of the manifest by 4 s. The target opened during a build, on the previous generation and without a warning.

**Cause** [That of a pruned backup](activation_of_pruned_backup_keeps_earlier_route.md): the timeout counted as a manifest that needs no build.

**Fix** If the request could read the erasures, and the manifest is neither missing nor replaced, the loader reads it again and waits for the build.
Otherwise, or once the loader has failed too, the request opens the target and warns.

**Test** `backup.TestActivationLeavesATransientErrorToTheLoader`, and the case of this name.

**Cost** If the storage keeps failing for the manifest alone, the activation needs a second command.
