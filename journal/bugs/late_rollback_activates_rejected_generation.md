# A late rollback activated a rejected generation

**Found by** an independent model-run test of the fixes to control requests.

**Symptom.** A rollback from g2 waited in a paused router during a cutover to g3 and a rollback from g3. It then activated g3.

**Cause.** A rollback conflicted only with withdrawals of the generation that it leaves. The client also answered every conflict with a new sequence.

**Fix.** A rollback also conflicts with a later withdrawal of the generation that it activates. The client keeps its first sequence, and stops once the same epoch is refused twice.

**Test.** `control.TestLateRollbackDoesNotActivateRejectedGeneration` and `client.TestRollbackKeepsItsSequenceAcrossEpochs`.

**Cost.** A `rollback` that another rollback overtakes can exit with 3.
