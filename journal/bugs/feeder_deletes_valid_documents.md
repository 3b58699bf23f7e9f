# The feeder deleted valid documents after a stalled retry

**Found by** an independent model-run test of the clients.

**Symptom.** A batch's lines got 503, and the upload of the retry stalled. The feeder deleted all 100 tickets as invalid, and a backfill did not
restore them.

**Cause.** The router answered a body timeout with 400, and `WriteBulk` copied the error of a retried request into each of its lines.

**Fix.** A body timeout is a 429. In `WriteBulk`, a line keeps its 429 or 503 when its retry is refused as a whole. The feeder no longer retries lines
within a call.

**Test.** `TestRefusedRequestDeletesNoDocument`, `TestBulkItemsAfterARetry` and `TestBodyTimeoutIsRetryable`.

**Cost.** None.
