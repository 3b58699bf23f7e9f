# A clock step delayed a leased revocation

**Found by** an independent model-run test of other tests' leads.

**Symptom** After the database's clock had stepped back by an hour, a leased revocation was due in 59 minutes.

**Cause** A lease ends at a time of that clock.

**Fix** Every 5 s, each queue makes the entries due whose finite time is more than two leases ahead. Sending an entry twice is safe.

**Test** `TestLeaseEndsAfterClockStepsBack`.

**Cost** One scan of the queue's index every 5 s.
