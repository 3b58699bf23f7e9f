# A long text waited for the indexing of a larger one

**Found by** the model-run check of [the fix for small edits](attachment_delays_other_tickets.md).

**Symptom** A log of 1.9 MB that was put behind 8 MB of Base64 was in no answer for 9 s after its acknowledgment.

**Cause** An organization has one round at a time. A query indexes short texts ahead of their round, but none that needs a worker.

**Fix** While a round waits for a large text, the maintenance loop gives each other changed text of at least 128 KiB to a worker, up to four at once for an organization. It commits the segment as a query does,
so watermarks and exact views still have one round. [Delaying the acknowledgment](../acknowledgment-behind-large-text.md) had failed.

**Test** The script, in which the log now appears after about 1 s, and `generation.TestWorkerIndexesLongTextsWhileTheRoundWaitsForALargeOne`.

**Cost** A text is indexed twice if its own round reaches it meanwhile. The task starts up to 0.75 s late, and needs a free worker: on one core, it still waits.
