# A router that missed a restore of all disks revived a revoked token

**Found by** an independent model-run review, and then reproduced with a paused router.

**Symptom** A token was revoked after the restore. When the router continued, the token read documents again.

**Cause** The router's map had a greater version, so every process adopted it. Three places then took a greater version or revision to include all revocations.

**Fix** A partition always sends its recent revocations with a lease. The controller delivers no configuration of a map that its group lacks. When `recover` adopts a newer map, it keeps the control group's revocations.

**Test** `control.TestLostMapUndoesNoLaterRevocation` and `e2e.TestLostMapRevivesNoToken`.

**Cost** Each renewal of a lease carries up to 128 token IDs.

**Failed attempts** Checking every newer map before its delivery failed `TestGenerationBecomesReadyWhenAFollowerAppliesThatFirst`.

The lost map still spread, and revived a descendant of a revoked token. [A later fix](lost_map_revives_descendant_token.md) tells the two histories apart.
