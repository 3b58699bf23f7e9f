# Searches resolved groups outside the scheduler

**Found by** an independent model-run test of overload.

**Symptom** While 300 clients searched as a user with 400,000 groups, other partitions' revocations took up to 7.7 s or got 503.

**Cause** The groups were followed before the search took a slot, so hundreds of resolutions ran at once and starved Raft. A document read also
blocked apply meanwhile.

**Fix** A search resolves its user in its slot. Every other resolution takes a slot if it follows over 512 memberships, and holds no lock.

**Test** `replica.TestUserWithManyGroupsIsResolvedOnlyInASlot`.

**Cost** Those other resolutions follow their first 512 memberships twice.
