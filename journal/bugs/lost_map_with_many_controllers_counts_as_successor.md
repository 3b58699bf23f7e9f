# A lost map with over 1,024 controllers counted as a successor

**Found by** a model-run reading of the journal and the code.

**Symptom** After a restore of disks, such a map was adopted although it lacked later requests. A revoked token's descendants then worked until `recover`. Only a unit test has shown it.

**Cause** A map kept the branches of its last 1,024 controllers, and an unknown branch was no evidence.

**Fix** A map keeps every branch.

**Test** `TestLostMapUndoesRequestAfterAnyNumberOfControllers`.

**Cost** About 14 bytes for each control leader that changes the map, without a limit. A controller of an earlier release still prunes them.
