# A revocation reported success, and a pruned token's grandchild stayed valid

**Found by** an independent model-run test of [the fix for pruned tokens](descendants_survive_pruned_token.md).

**Symptom.** An earlier version had pruned an admin token and its child. Revoking the first with its descendants returned 200, and the grandchild
stayed valid.

**Cause.** Possible descendants were sought only for a token with a record, and only among tokens without a creator. The grandchild names a creator
that has no record, so its link to the revoked token is lost as well. The same held below a pruned token of 0.1.0.

**Fix.** Every token whose creator is unknown or pruned is a possible descendant, if its nearest known ancestor is that of the revoked token. The answer
is then 409 `unknown_descendants`. A token that names the revoked one as its ancestor is revoked.

**Test.** `control.TestRevocationListsTokensThatMayDescendThroughAPrunedCreator`.

**Cost.** The list can include descendants of the revoked token's pruned siblings.
