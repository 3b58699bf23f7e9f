# A network stall ended an import with exit code 3

**Found by** an independent model-run test of the clients.

**Symptom.** One upload stalled for 12 s, or a slow link never completed eight uploads in time.

**Cause.** The router answered a body timeout with 400.

**Fix.** It answers 429. After a failed request, a batch is sent in requests of an eighth of the size.

**Test.** `TestBodyTimeoutIsRetryable` and `TestImportCompletesOverASlowLink`.

**Cost.** A request that takes over 20 s is repeated in smaller ones.
