# A bulk request with erase_org took 15 s to return its 503 lines

**Found by** an independent model-run reading of the router.

**Symptom** Without a majority, the response took two timeouts of 7.5 s.

**Cause** Erasures follow the other lines, and each began a new timeout.

**Fix** Time that other lines spent before a 503 is deducted from the erasures' timeout, down to 1 s.

**Test** `router.TestErasureGetsNoSecondTimeout`.

**Cost** Such a request's erasure of a healthy organization has only 1 s.
