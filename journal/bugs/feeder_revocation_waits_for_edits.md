# The feeder sent a revocation only after all earlier edits

**Found by** an independent model-run test of the clients.

**Symptom.** Behind an update of 100,000 tickets, the removal of a member took 25 s.

**Cause.** All live entries were sent in the order of their IDs.

**Fix.** Revocations have [their own queue](feeder_blocked_by_unavailable_partition.md).

**Test.** `TestRevocationsOvertakeUnansweredRequests`.

**Cost.** None.
