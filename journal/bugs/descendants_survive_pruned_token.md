# A pruned token's descendants could not be revoked through it

**Found by** an independent model-run test of permissions.

**Symptom** Once the registry had been full, revoking an already revoked token with its descendants was 404, and they stayed valid.

**Cause** Pruning deleted every revoked record.

**Fix** Pruning keeps the ancestors of valid tokens, which do not count toward the 1,000. For a record that an earlier version has pruned, the
revocation starts at the tokens that name it as their creator.

**Test** `TestFullRegistryKeepsRevokedAncestorsOfValidTokens`, `TestRevocationStartsAtCreatorThatAnEarlierVersionPruned`.

**Cost** Those ancestors count toward the 1 MiB. An admin token that keeps replacing itself fills that after more than 10,000 rotations (an estimate),
and then the chain has to be revoked.
