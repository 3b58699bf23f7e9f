# One invalid ticket stopped the feeder

**Found by** an independent model-run test of the clients.

**Symptom.** 500 entries of a ticket with a requester of 150 KB made every batch fail with 413, and no revocation was sent.

**Cause.** The size of a batch counted only titles and bodies.

**Fix.** [Requests are cut by the size of their lines](feeder_long_thread_delays_revocation.md). A line that exceeds the limit by itself is an invalid
put.

**Test.** `TestInvalidEntriesBlockNoOther`.

**Cost.** None.
