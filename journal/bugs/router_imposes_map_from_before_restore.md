# A router that missed a restore of all disks revived a revoked token

**Found by** an independent model-run review, and then reproduced with a paused router.

**Symptom** A token was revoked after the restore. When the router continued, the token read documents again.

**Cause** The router's map had a greater version, so every process adopted it. Three places then took a greater version or revision to include all revocations.

**Fix** A partition always sends its recent revocations with a lease. The controller delivers no configuration of a map that its group lacks. When `recover` adopts a newer map, it keeps the control group's revocations.

**Test** `control.TestLostMapUndoesNoLaterRevocation` and `e2e.TestLostMapRevivesNoToken`.

**Cost** Each renewal of a lease carries up to 128 token IDs.

**Failed attempts** Checking every newer map before its delivery failed `TestGenerationBecomesReadyWhenAFollowerAppliesThatFirst`. So a lost map that is exactly one version ahead, and has an undelivered
configuration of a greater revision, still replaces the partitions' revocations until `recover`.

**Open** The lost map still spreads, so the control group refuses changes until `recover`, which continues with that map's route and generations. Nothing tells which of the two histories the operator intends, so the runbook stops the routers.
An independent model-run test also showed that the lost map brings back a descendant of a revoked token, even after `recover` (`lost_map_revives_descendant_token`).
By reading, `copyRevocations` and leases ignore the creator. No fix was tried.
