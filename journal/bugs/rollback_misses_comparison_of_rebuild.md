# A rollback during the comparison of `rebuild --cutover` canceled nothing

**Found by** an independent model-run test of generations.

**Symptom.** Once `--judgments` had been measured for 5 s, `rollback` exited with 3, and the cutover followed.

**Cause.** The command announces its cutover by polling, and did not poll during the comparison. A refused rollback left no record. Four earlier fixes each closed one such gap.

**Fix.** A rollback from a generation that serves nothing now cancels the earlier cutovers to it even if it is refused, so no gap lets a cutover through. The announcement
decides only the exit code, and the command keeps it alive during the comparison. An earlier controller ignores that record, as it did the refusal.

**Rejected.** Letting every such rollback succeed would delete the announcements. But `rollback --from g1`, typed for "back to g1", would then exit with 0 and leave `g2` active.

**Test.** `control.TestRollbackCancelsCutoverThatWaitsForItsBuild`, `cli.TestRebuildAnnouncesItsCutoverDuringItsComparison`. The model of `control.TestRepeatedAndLateCommands`
now requires that cancellation too.

**Cost.** A mistaken, refused rollback cancels a pending cutover to the generation that it names.
