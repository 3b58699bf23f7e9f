# An invalid member stayed in the outbox after its row was deleted

**Found by** an independent model-run test of the clients.

**Symptom** The outbox never became empty, which the upgrade asked for. So it was after deleting a ticket of an invalid organization, or a key that is not convertible to UTF-8.

**Cause** Only the revocation of such a key was dropped. Its ordinary entries had become removals, which failed forever.

**Fix** Every removal whose key cannot be sent is complete, since nothing can have been written under that key. An entry whose row exists is still logged and retried.

**Test** `TestInvalidKeyLeavesTheOutboxWithItsRow`.

**Cost** An entry that cannot be converted is read twice in each attempt.
