# `rebuild --cutover` undid a rollback from its first second

**Found by** an independent model-run test of switches.

**Symptom** A rollback that needed no switch succeeded while the command listed the generations, and the cutover still followed.

**Cause** The command read its sequence only once it had chosen the generation.

**Fix** It reads the sequence first.

**Test** `cli.TestRebuildAnnouncesItsFirstSequenceAfterTheGate`.

**Cost** None.
