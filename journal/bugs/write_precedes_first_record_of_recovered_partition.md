# A write could open the memberships of a recovered partition that had missed their restore

**Found by** a model-run repetition of `recover_opens_memberships_that_missed_restore` on a starved machine.

**Symptom** In 1 of 30 runs, `restore activate` needed no `--accept-data-loss`, and a member of a denied group read 18 of 40 documents.

**Cause** A recovered partition refuses writes until it has the recovery's configuration, but that check passed while the replica had no state.
A survivor that was killed before its first flush could lead before it had applied its first record. One write in that interval kept the scope open.
With a delay of 0.5 s before that record, 5 of 6 runs failed.

**Fix** A recovered replica without a state refuses too.
From reading, a write or a configuration could also pass its check just before the recovery, and be proposed after the election. The log now refuses a proposal whose recovery number has changed since its check (`changelog.TestRecoveredLeaderRefusesProposalThatWasCheckedEarlier`).

**Test** `replica.TestRecoveredPartitionServesOnlyWithItsRecoverysConfiguration`. With the delay, the case passed 12 of 12 runs.

**Cost** None. The router repeats the write.
