# One superseded removal stopped the feeder's puts for a team

**Found by** an independent model-run test of the clients.

**Symptom** After an operator had removed a member at a high version, and then in the database, no change of the team took effect.

**Cause** [A revocation that loses to a foreign version](feeder_ignores_superseded.md) stayed in the outbox even if the winner was a removal, and the team's puts wait for it.

**Fix** The feeder lists the members, and ends the revocation if the member is absent. The ordinary entry stays, so the log still asks for a repair.

**Test** `TestRemovalThatLosesToARemovalBlocksNoPut`. `TestRevocationThatLosesToAForeignVersionStaysInTheOutbox` has the other outcome.

**Cost** One listing of the team for each such attempt.
