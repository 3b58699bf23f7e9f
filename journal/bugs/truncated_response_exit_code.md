# A truncated response gave exit code 1

**Found by** a model's reading of the client.

**Symptom.** A command whose responses were cut off reported a failure, although its request may have been applied.

**Cause.** The commands recognize a transport failure by `url.Error`, which the client did not use for a response's body.

**Fix.** It does, so the exit code is 4. A TLS handshake, which outlives its canceled request, also has a timeout now.

**Test.** `TestTruncatedResponseLeavesTheOutcomeUnknown`. The handshake timeout has none.

**Cost.** None.
