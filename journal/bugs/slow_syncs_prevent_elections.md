# Slow syncs prevented elections

**Found by** an independent model-run test of replication.

**Symptom** With syncs of 2 s on two of three nodes, most groups stayed `leaderless`.

**Cause** A vote and its request are sent only once they are durable. The candidate's timeout of 0.8 to 1.6 s ended first, so it ignored the vote in its next term.

**Fix** Without a leader, the timeout excludes the replica's own pending writes. A candidate's timeout doubles with each failure, up to 16 times its length. Longer candidacies made it necessary that [an adopted membership ends one](../adopted-memberships.md).

**Test** `TestVotersWithSlowDisksElectLeader`.

**Cost** An election after a split vote takes twice as long. Syncs beyond the longest timeout of 13 to 26 s still prevent elections.
