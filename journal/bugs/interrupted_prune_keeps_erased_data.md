# An interrupted pruning kept erased data

**Found by** an independent model-run test of backups.

**Symptom** After a failed `prune`, an erasure completed although a chunk of a pruned backup had the text.

**Cause** A pruning raises `min_sequence` first, and an erasure started there.

**Fix** An erasure also finishes the pruning, in another cluster's repository too.

**Test** `backup.TestErasureFinishesAnInterruptedPruning`.

**Cost** Four more listings for each erasure.
