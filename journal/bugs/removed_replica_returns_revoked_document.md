# A replica that was moved away just after a split returned a revoked document

**Found by** an independent model-run test of replication.

**Symptom** R's disk stalled during a split and a move from {A, R, C} to {A, L, C}. R and C were cut off, and A and L acknowledged a revocation. A later search on R returned the document.

**Cause** R learned of its removal before it had applied the split, so it stayed. It then ignored the memberships that it applied, and counted {R, C} as a quorum of the first one.

**Fix** A removed replica still adopts each applied membership that contains it. Refusing its reads would not do: the flag is lost at a restart, and [the model](../adopted-memberships.md) shows that it could also win an election.

**Test** `TestRemovedReplicaAdoptsAppliedMembership`, `TestAdoptedMembershipsAreSafeUnlessARuleIsOmitted`.

**Cost** None.
