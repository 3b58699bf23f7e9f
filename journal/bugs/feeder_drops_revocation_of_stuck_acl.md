# The feeder deleted a revocation that had not applied

**Found by** an independent model-run test of the connectors.

**Symptom** A ticket's ACL was stuck at another writer's version. The ticket left a team, and changed again while its put was in flight. A new member of that team found it.

**Cause** A response omits the version to which a put's ACL has lost. The feeder assumed the next one, which the database had issued by then, and so deleted the revocations that the put covers. A winner below the database's version proves nothing either, since the clock can have passed another writer's version.

**Fix** A revocation ends only with a line that has applied, or after it has lost to the key's current version. One that lost to an earlier version is repeated just below the current one. Merely keeping it could deadlock: a member's next line waits for an edit's revocation, whose put waits for the member's revocation.

**Test** `TestRevocationOutlastsPutWhoseACLIsSuperseded` and `TestRevocationIsRepeatedOnceTheDatabaseHasPassedItsWinner`.

**Cost** If the response to a put is lost and its ticket changes again, the ticket can be hidden until its next put.
