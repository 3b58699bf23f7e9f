# A client that closed its sending side got 503 for a write

**Found by** a model-run review of the fixes to health reports.

**Symptom** A complete request from `nc -N` got 503 from a healthy cluster.

**Cause** net/http cancels a request's context at the end of its input.

**Fix** A single write that has been admitted runs to its end. Any other request gets a 503 that names the cause.

**Test** `router.TestHalfClosedClientCanWrite`.

**Cost** An abandoned write keeps its admission for up to 7.5 s.

**Limit** A client that has gone and one that has closed only its sending side both send one FIN, and differ only once the response is written. Finishing searches, bulk requests
and gates for both would spend an overloaded cluster on abandoned work.
