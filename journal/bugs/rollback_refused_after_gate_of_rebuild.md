# A rollback between the two gates of `rebuild --cutover` was refused

**Found by** an independent model-run test of [the fix that caused it](rebuild_verifies_successor_generation.md).

**Symptom** The rollback got `no_rollback_target`, and the cutover followed.

**Cause** The read of the generation's ID after the gate did not announce the cutover.

**Fix** It does.

**Test** `cli.TestRebuildAnnouncesItsFirstSequenceAfterTheGate`.

**Cost** None.
