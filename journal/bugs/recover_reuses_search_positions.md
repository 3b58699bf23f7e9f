# After `recover`, a search combined memberships and ACLs of different moments

**Found by** a model's [audit of compared values](../compared-values.md).

**Symptom** A router's first search of a split organization could return a document that the user could read at no instant. Reproduced with a scripted
node.

**Cause** Routers kept log positions between searches, and `recover` with a clock behind reuses positions.

**Fix** `coordinator.Positions` is deleted. Every search starts with a baseline of 0.

**Test** `TestPositionsThatAForcedRecoveryReusedAreNotBaselines`.

**Cost** A search of a split organization passes new barriers in its scoring round if the user has memberships, and resolves the user again in its
last round. Not measured.
