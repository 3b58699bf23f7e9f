# A router's abandoned attempt undid a repair

**Found by** an independent model-run check of request histories.

**Symptom** A mistaken ACL that was sent once returned after its repair.

**Cause** The router completed the write through a follower, and its delayed first attempt reached the leader later.

**Fix** A partition fences a direct write, or a repair, at a version that a repair has discarded, and applies nothing more of that record. The router sends the rest again with the timestamp of the reply,
which proves that it was sent after the repair. Nobody reads the reply to an abandoned attempt. If an attempt of the same request has an unknown outcome, the router answers 503 instead.

**Test** `TestRecordSentBeforeARepairIsFencedAtADiscardedVersion`, `TestFencedWriteIsRepeatedInOrder`, `TestFencedWriteIsNotRepeatedAfterAnUnknownAttempt`.

**Cost** A write inside a repaired interval takes two log records, or three in the middle of a bulk request.

**Failed attempts** Refusing the stuck version for ten minutes was considered. It depends on clocks, misses later attempts and other mistaken versions, and delays a correct write at that version.
