# A stalled bulk body timed out after 20 s instead of 10

**Found by** an independent model-run test of other tests' leads.

**Symptom.** A request that stopped after 13 of its 500 bytes got its 429 after 20 s.

**Cause.** The reads that choose a bulk request's class ignored their timeout, and the next read set a new deadline.

**Fix.** A timeout of either read ends the request.

**Test.** `router.TestBulkBodyGetsNoSecondTimeout`.

**Cost.** The first KiB of a bulk request must arrive within 10 s, whatever its length.
