# One long ticket stalled the feeder for minutes

**Found by** an independent model-run test of the clients.

**Symptom.** After 1,000 comments on one ticket, a revocation took 518 s.

**Cause.** Each comment added an entry, and the query built the whole body for each of 500 entries, of which the feeder sent nine. Its count of bytes
also omitted attributes, so one huge status failed every batch with 413.

**Fix.** A claim takes all entries of a key, and a line is built once, when it is about to be sent. Requests are cut by the size of their lines.
Revocations have [their own queue](feeder_blocked_by_unavailable_partition.md).

**Test.** `TestEntriesOfOneKeyAreSentOnce` and `TestInvalidEntriesBlockNoOther`.

**Cost.** One query for each line instead of each batch. A backlog of 100,000 entries took 44 s, in one run on a busy machine.
