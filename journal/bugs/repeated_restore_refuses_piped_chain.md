# A piped chain could not be repeated

**Found by** an independent model-run test of the operator's tools.

**Symptom** After a pipe had ended inside the increment, the same command refused the full backup.

**Cause** Only backups of regular files were skipped, since only those are read twice.

**Fix** Piped backups are skipped until one has the target's position or continues it. If none does, the command fails.

**Test** `e2e.TestPipedChainResumesAndMayEndWithOneOrganization`.

**Cost** A foreign chain in a pipe is refused only at its end.
