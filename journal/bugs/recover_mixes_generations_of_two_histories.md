# After `recover`, one generation answered with two schemes

**Found by** an independent model-run test of [the fix for lost maps](lost_map_revives_descendant_token.md), which caused it.

**Symptom** Only the control group's disks were restored. A generation that was then created missed hits in 29 of 40 organizations.

**Cause** Both histories had used its ID, and the other nodes kept the lost one's index.

**Fix** [A generation's ID depends on the time](overtaking_map_reuses_generation_id.md).

**Test** `control.TestRestoredConfigurationRepeatsNoGenerationID`.

**Cost** IDs have 13 digits.

**Failed attempts** `recover` gave a generation a new ID if the lost map had that ID with another snapshot timestamp. No lost map remains if the restored one overtakes it.
