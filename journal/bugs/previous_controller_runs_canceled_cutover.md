# A rollback promised a cancellation that the previous release ignores

**Found by** an independent model-run test of the fixes of generations.

**Symptom.** Before the finalization, a refused rollback reported the pending cutover as canceled. A controller of 5489277e then ran it.

**Cause.** That release skips every refused record when it looks for conflicts.

**Fix.** The refusal promises the cancellation only at cluster version 2. Before that, it is the refusal of 5489277e. [A later fix](previous_controller_runs_cutover_after_refused_rollback.md) makes that controller obey it too.

**Test.** `control.TestRefusedRollbackPromisesItsCancellationOnlyAfterTheFinalization`.

**Cost.** None.
