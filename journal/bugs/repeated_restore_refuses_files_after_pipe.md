# A repeated restore did not skip the files after a pipe

**Found by** an independent model-run test of the fixes for backups.

**Symptom** `restore - monday tuesday wednesday` was refused once the target had `tuesday`.

**Cause** [The first fix](repeated_restore_refuses_piped_chain.md) skipped only while a pipe was still ahead.

**Fix** It skips up to the target's position if any input is a pipe.

**Test** `e2e.TestPipedChainResumesAndMayEndWithOneOrganization`.

**Cost** None.
