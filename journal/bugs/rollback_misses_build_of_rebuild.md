# A rollback did not cancel a `rebuild --cutover` that was still building

**Found by** a model-run review of the fixes to control requests.

**Symptom** `rollback --from g2` got `no_rollback_target`, and the command later activated g2.

**Cause** The controller knew of the cutover only [during a gate](rollback_misses_gate_of_rebuild.md).

**Fix** The command's polls carry `cutover_sequence`. For 5 s after each, a rollback succeeds as during a gate, and the next poll then ends the command. Each poll advances the
sequence, so that a long build does not outlast the history of 256 requests.

**Test** `control.TestRollbackCancelsCutoverThatWaitsForItsBuild`, `cli.TestRebuildEndsOnceItsPendingCutoverIsCanceled`.

**Cost** Until a controller has received its first poll, and for one round trip after a gate of over 5 s, the rollback is refused as before, and must be repeated.
