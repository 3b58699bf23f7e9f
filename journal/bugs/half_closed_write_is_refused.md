# A client that closed its sending side got 503 for a write

**Found by** a model-run review of the fixes to health reports.

**Symptom** A complete request from `nc -N` got 503 from a healthy cluster.

**Cause** net/http cancels a request's context at the end of its input.

**Fix** A single write that has been admitted runs to its end. Any other request gets a 503 that names the cause.

**Test** `router.TestHalfClosedClientGetsReadsAndSingleWrites`.

**Cost** An abandoned write keeps its admission for up to 7.5 s.

[The fix for searches](half_closed_search_is_refused.md) has replaced this one.
