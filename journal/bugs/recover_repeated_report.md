# A repeated `recover` reported that nothing was lost

**Found by** an independent model-run test of the operator's commands.

**Symptom.** The first run was killed before its report. The second said that no write was lost, although a revocation was undone.

**Cause.** It judged by the membership that the first run had already cut to one voter.

**Fix.** The forced membership stores the counts and the commit index. Every run reports them until one has finished, and prints its report before it acts.

**Test.** `node.TestInterruptedRecoveryBlocksChangesAndKeepsItsReport`.

**Cost.** None.
