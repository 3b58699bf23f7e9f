# A revocation waits in a client's connection pool behind searches

**Found by** a model-run test.

**Symptom** A pool of 64 connections gets more searches than the cluster serves. A revocation in that pool takes over a second.

**Cause** The router admits that many searches, so the queue grows in the client.

**Fix** Open: no fix is possible. [The revocation has not been sent](../overload-left-open.md), so no router can put it first. The Go client has no such pool.

**Test** The script, an expected failure. In its control, the revocation has its own connection.
