# A rollback did not cancel `rebuild --cutover`

**Found by** an independent model-run test of the fixes to control requests.

**Symptom.** `rollback --from g2` during the command's first gate got `no_rollback_target`, and g2 then became active.

**Cause.** That gate is a verification, which did not count as a cutover, and a refused rollback conflicted with nothing.

**Fix.** A rollback during a verification succeeds, as during a cutover's gate. [Another fix](rollback_misses_build_of_rebuild.md) covers the build and the time between two gates.

**Test.** `control.TestRollbackDuringVerificationCancelsTheCutoverAfterIt`.

**Cost.** None.

**Failed attempts.** Letting a refused rollback cancel earlier cutovers would cover the second between two gates, but a refused request must have no effect. `control.TestRepeatedAndLateCommands` failed with it.
