# A cutover that a proxy delayed undid a rollback

**Found by** a model-run review of the fixes to control requests.

**Symptom** A cutover without headers or `if_epoch` arrived after its retry and a rollback, and activated the rejected generation.

**Cause** Its bytes and its arrival equal those of a deliberate second cutover.

**Fix** The console now sends both headers with every change. For a request without them the bug is open: the server gets identical inputs in both histories, so it
accepts both or refuses both.

**Test** The expected failure `cutover_delayed_in_proxy_undoes_rollback`. The seeded `control.TestRandomlyDelayedSwitchesUndoNothing` covers requests with a sequence.

**Failed attempts** Commit e63e3ef refused both with `epoch_conflict`, and the script passed. It also broke every program that cuts over, rolls back and cuts over again
as 6ac343d documents, two of the project's own checks among them. That needs no fault and is the main job, so it was worse than the bug, and was undone.
Refusing only for some minutes after the rollback breaks the same programs, and needs a bound on delays, which does not exist.
