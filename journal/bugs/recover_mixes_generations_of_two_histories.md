# After `recover`, one generation answered with two schemes

**Found by** an independent model-run test of [the fix for lost maps](lost_map_revives_descendant_token.md), which caused it.

**Symptom** Only the control group's disks were restored. A generation that was then created missed hits in 29 of 40 organizations.

**Cause** Both histories had used its ID, and the other nodes kept the lost one's index.

**Fix** `recover` gives a generation a new ID if the lost map has that ID with another snapshot timestamp.

**Test** `control.TestRecoveryReplacesGenerationIDThatBothHistoriesUsed`.

**Cost** That generation is built again, even if it is active.
