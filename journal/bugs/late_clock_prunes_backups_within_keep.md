# One backup with a late clock made `prune` delete recent backups

**Found by** the model-run test of the operator's tools.

**Symptom** The controller took one backup with a clock that was 30 days late. `prune --keep 168h` then deleted the two before it, which were seconds old.

**Cause** The bisection assumed that start times rise with the sequence.

**Fix** After the bisection, the pruning reads every manifest whose chain it would cut, and stops at the first recent one. A manifest from more than `--keep` in the future does not count, or one clock that was a year ahead would stop pruning for a year.
Storing the maximum of a backup's time and its parent's was rejected for that reason, and it would not cover existing repositories.

**Test** `TestWrongClockOfOneBackupPrunesNoRecentBackup`, and the case of this name.

**Cost** A pruning reads each manifest that it deletes, 16 at a time. The backup with the late clock itself counts as old once all before it are.
A permanent read error of one of them fails the pruning, which the model-run test of this fix found. Skipping it could delete a recent backup after a transient error.
