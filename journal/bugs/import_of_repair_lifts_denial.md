# A user left a denied group while a membership's repair was imported

**Found by** an independent model-run test of backups.

**Symptom** Searches between the `reset_member` line and the `add_member` line returned a denied document.

**Cause** The reset emptied the register, and the value came in a later record.

**Fix** The feed marks the reset of a register that has a value, and its replay changes nothing: the value's line applies the repair in one step. A `max_version` above 0 implies the mark.
A reset of 0.1.0 has neither, so an import sends `reset_member` in one request with the next line. The gap remains only if 0.1.0 wrote the membership again after its repair, or for another reader of its feed.

**Test** `TestReplayedResetLeavesTheRepairToTheValue`, `TestResetOfAMemberSharesItsRequestWithTheNextLine`.

**Cost** Such a reset counts as `duplicate`.
