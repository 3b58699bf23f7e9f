# A late attempt to create a token undid its revocation

**Found by** an independent model-run test of tokens.

**Symptom** A revoked admin token was accepted again, after a full registry had pruned it and the router's first attempt to create it had arrived.

**Cause** That attempt registered the ID again, and any record with the ID made a token valid.

**Fix** A token whose map version is below that of its record is revoked.

**Test** `control.TestLateCreationDoesNotRevivePrunedToken`.

**Cost** The late attempt still leaves an entry, whose secret nobody has.
