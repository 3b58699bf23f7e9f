# A rollback promised a cancellation that the previous release ignores

**Found by** an independent model-run test of the fixes of generations.

**Symptom.** Before the finalization, a refused rollback reported the pending cutover as canceled. A controller of 5489277e then ran it.

**Cause.** That release skips every refused record when it looks for conflicts.

**Fix.** The refusal promises the cancellation only at cluster version 2. Before that, it is the refusal of 5489277e, and such a controller can still run the cutover. Recording the withdrawal as a success would reach that controller, but would also refuse a concurrent, correct rollback.

**Test.** `control.TestRefusedRollbackPromisesItsCancellationOnlyAfterTheFinalization`.

**Cost.** None.
