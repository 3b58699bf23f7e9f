# A rollback was refused just after `rebuild --cutover` had named its generation

**Found by** a model-run reading of the command, then reproduced on processes.

**Symptom** A rollback right after `Building g2` got `no_rollback_target` in 10 of 10 runs, and one after `Reattaching to g2` in 1 of 10. The cutover followed.

**Cause** The controller learned of the cutover only from the first poll, 100 ms later, or from a ready generation's first gate.

**Fix** The command announces the cutover before it prints that line. All 20 rollbacks then canceled it. An earlier rollback can still be refused, since no controller knows of the cutover yet.

**Test** `cli.TestRebuildAnnouncesItsCutoverBeforeItsFirstMessage`.

**Cost** One request.
