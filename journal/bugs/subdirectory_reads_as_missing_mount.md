# A subdirectory made a new repository look unmounted

**Found by** an independent model-run test of the fixes for backups.

**Symptom** `backup create` of a directory with a subdirectory exited with 4, and blamed the mount.

**Cause** The new check of the descriptor exempted only the top of the listing that precedes its creation.

**Fix** It exempts that whole listing.

**Test** `repository.TestNewRepositoryMayHaveOnlyEmptyDirectories`.

**Cost** None.
