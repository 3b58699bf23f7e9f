# A client that closed its sending side got 503 for a search

**Found by** a model-run review of [the fix for writes](half_closed_write_is_refused.md).

**Symptom** A complete search from `nc -N` got 503 from a healthy cluster.

**Cause** net/http cancels a request at the client's FIN, which a client that has gone sends too.

**Fix** At the FIN, the router sends the response's first byte, which is constant: `H`, or the type of a TLS record. A closed socket answers with a reset, and only that cancels the request.
This replaces the exceptions for single writes and health reports.

**Test** `router.TestHalfClosedClientGetsReadsAndSingleWrites` and `router.TestDisconnectCancelsRequest`, each also with TLS 1.2 and 1.3.

**Cost** An abandoned read runs for one more round trip and up to 10 ms. Behind a TCP proxy that forwards the FIN and accepts the byte, it runs to its end.

**Failed attempts** The first version also served bulk requests and administrative changes. But such a proxy can deliver an abandoned erasure, drop or cutover late, and then only its FIN
keeps it from undoing a later request. Those stay canceled, with a 503 that names the cause.
