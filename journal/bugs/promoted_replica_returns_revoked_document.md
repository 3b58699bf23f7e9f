# A replica that was promoted while cut off returned a revoked document

**Found by** an independent model-run test of replication.

**Symptom** A drain moved a partition from {A, V, C} to {A, L, C}. L and C were cut off while A and V acknowledged a revocation. A later search on L returned the document with `stale: false`.

**Cause** L's barrier round held its own bound and C's, both from before the revocation. L then adopted the new membership ahead of its log, and {L, C} was a quorum of it.

**Fix** A round counts replies only in a membership that the reader had at its start, or whose entry it has applied. Always waiting for that entry would block reads after `recover`, which can lose it. [The model](../adopted-memberships.md) has the argument.

**Test** `TestRoundCountsLaterMembershipOnlyOnceItIsApplied`, `TestAdoptedMembershipsAreSafeUnlessARuleIsOmitted`.

**Cost** A read that overlaps such an adoption waits for the membership's entry.
