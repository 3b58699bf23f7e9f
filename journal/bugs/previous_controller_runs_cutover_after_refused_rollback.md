# The previous release's controller ran a cutover after a refused rollback

**Found by** the model-run test of the fixes of generations.

**Symptom** Before the finalization, this release refused a rollback and canceled the pending cutover. A controller of 5489277e then ran that cutover.

**Cause** That release skips every refused record when it looks for conflicts.

**Fix** At cluster version 1, the refusal also appends a successful withdrawal without a request ID. This release recognizes it by its generation ID and ignores it.
Recording the refusal itself as a success had been rejected: a repetition would report success, and every controller would refuse a concurrent rollback.

**Test** The script, and `control.TestRefusedRollbackLeavesAWithdrawalThatOnlyThePreviousReleaseReads`.

**Cost** A controller of 5489277e also answers `epoch_conflict` to a rollback, drop or pause of that generation that was issued before the refusal. A new request succeeds.
A rollback that such a controller refuses itself cancels nothing, as in that release.
