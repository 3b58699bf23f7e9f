# Import counted discarded text as applied

**Found by** an independent model-run test of the clients.

**Symptom.** A record whose text lost and whose ACL won showed as applied.

**Cause.** Either part made the record count as applied.

**Fix.** Superseded content is counted first.

**Test.** `TestSupersededContentIsCountedAlthoughItsACLApplies`.

**Cost.** None.
