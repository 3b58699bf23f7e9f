# Any client certificate of an own authority gave full access

**Found by** an independent model-run test of operations.

**Symptom** A router with the company's certificate for `wiki.example` joined, and served documents for its own root token.

**Cause** TLS checks no client's name. `addConnection` did, but only after the process had reloaded its files, so a check after a rotation passed.

**Fix** `VerifyConnection` checks the name in every handshake, on both sides.

**Test** `TestEveryHandshakeChecksNameOfPeer`.

**Cost** A router or command whose certificate lacks the documented name is refused.
