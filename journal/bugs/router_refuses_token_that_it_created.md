# A router refused a token that it had just created

**Found by** a model-run test of a lead: all members of the control group were killed right after the creation.

**Symptom** In 2 of 4 rounds, all three routers answered 503 to the new token until the members returned. Earlier tokens worked, and none got 401.

**Cause** The creation answered before its router had the cluster map with the token.

**Fix** It first fetches that map, as a revocation does. If that fails for 2 s it still answers, since a refusal would only lose the secret.

**Test** The case of this name.

**Cost** One more round trip. Other routers can still lack a token that was created just before the control group stopped, which the manual states.
