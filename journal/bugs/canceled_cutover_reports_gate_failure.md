# A canceled cutover could report a failed gate

**Found by** a model-run repetition of the tests: `control.TestRollbackCancelsCutoverThatWaitsForItsBuild` failed 5 of 866 runs.

**Symptom.** A cutover that a rollback had canceled got `gate_failed`, which invites a retry, instead of `epoch_conflict`.

**Cause.** The gate raced the goroutine that watches for conflicts, and its failure was reported before the commit's own check of conflicts.

**Fix.** The commit checks conflicts before it looks at the gate, so the race decides nothing.

**Test.** The same test, repeated.

**Cost.** None.
