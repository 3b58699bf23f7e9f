# A resumed router accepted a revoked token

**Found by** a model's review; it was a documented limit.

**Symptom** After its machine was suspended, a router could use its lease for up to 3 s more. Not reproduced on a real machine.

**Cause** Go's monotonic clock stops during a suspension.

**Fix** A lease's age is the greater of its monotonic and its wall-clock age.

**Test** `TestLeaseExpiresByEitherClock`.

**Cost** A forward step of the wall clock costs one renewal. A hypervisor that freezes all clocks of a machine remains invisible to any lease.

**Options not taken** `CLOCK_BOOTTIME` also counts a suspension, but exists only on Linux and takes a system call for each request.
