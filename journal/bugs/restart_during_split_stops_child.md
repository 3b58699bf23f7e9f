# A planned stop during a split stopped the child

**Found by** an independent model-run test of replication.

**Symptom.** With one voter down, SIGTERM to another during a split left the child waiting for the first.

**Cause.** The token did not cover forks of entries that were committed but not applied, so those were created unproven.

**Fix.** A stopping replica first finishes the entries that it is applying, and the children that these create get tokens too. It then applies nothing
until its token is settled, which decides whether later forks are proven.

**Test.** `changelog.TestPlannedStopDuringSplitNeedsNoDeadVoter`.

**Cost.** Such a stop takes up to 2.4 s longer. A replica that is still applying after that gets no token, as after a crash.

**Failed attempts.** Letting the child inherit the parent's token was rejected on paper. A parent that [skips its
holder](restart_deletes_intact_replica.md) creates the child without one, and an old disk could then redeem the token for that child.
