# Revoking descendants missed the tokens of 0.1.0

**Found by** independent model-run tests of backups and of permissions (also as `descendants_survive_upgrade`).

**Symptom** `token revoke --descendants` succeeded, and an admin token that the revoked one had created under 0.1.0 stayed valid.

**Cause** 0.1.0 recorded no creator, and the link cannot be recovered.

**Fix** The token and its known descendants are revoked. If valid tokens remain that it could have created, by their order and expiry, or that descend
from those, the answer is 409 `unknown_descendants` with their IDs, and the command exits with 5. A 200 therefore means that no descendant is valid.

**Test** `TestRevocationListsTokensThatMayDescendWithoutACreator`, `TestRevocationFailsWhileAPossibleDescendantIsValid`.

**Cost** The operator has to decide about each listed token.

**Options not taken** Revoking all of them would, without notice, cut off every client whose token the root token created later. Refusing the whole
request would leave the leaked token valid.
