# Failing lines stopped the feeder's revocations for all organizations

**Found by** an independent model-run test of the clients.

**Symptom.** With one partition unavailable and 750 of its tickets changed, a revocation in a healthy organization was never sent.

**Cause.** One loop sent one batch at a time, lowest IDs first, and retried its failed lines for a minute. By then the previous failed batch was due
again.

**Fix.** The outbox has four queues: revocations and other changes, each as first attempts and retries. Each has its own connections and several
batches in flight. A batch is leased and sent once. Triggers record a revocation for every change that reduces access; a document's is an empty ACL
just below the version of its put, so it needs no text.

**Test.** `TestRevocationsOvertakeUnansweredRequests`.

**Cost.** The outbox has new columns and two more indexes. A killed feeder's entries wait up to 5 s. A document whose readers changed is hidden from
all of them while its put is over 1 s late.
