# An edit that had waited queued behind every failing line

**Found by** an independent model-run test of the clients.

**Symptom** With 8,000 tickets of an unavailable partition in the outbox, another organization's redaction took 57 s.

**Cause** All entries that had been claimed once shared one queue.

**Fix** First retries have their own queues, and a wait for a revocation does not count as a further attempt. That also covers a killed feeder's first attempts.

**Test** `TestEditThatWaitedOvertakesRepeatedFailures`.

**Cost** Up to 24 database connections instead of 16. An entry that has failed twice still shares a queue with all others that have.
