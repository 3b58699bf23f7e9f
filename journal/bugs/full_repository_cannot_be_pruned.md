# A full repository could not be pruned

**Found by** an independent model-run test of the operator's tools.

**Symptom** A schedule had filled the directory's filesystem. `backup prune` and `--keep` failed, so no backup followed.

**Cause** A pruning first writes its bound to the descriptor, which needs a free block.

**Fix** If that write finds the filesystem or a quota full, it deletes first, and then writes the bound.

**Test** `repository.TestPruningDeletesFirstOnlyOnAFullFilesystem`, and the case of this name.

**Cost** If such a pruning is interrupted, the deleted backups look damaged until the next one. A bucket's quota is not recognized, since S3 has no error for it.
