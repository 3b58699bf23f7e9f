# A resumed router accepted a revoked token

**Found by** a model's review; it was a documented limit.

**Symptom** After its machine was suspended, a router could use its lease for up to 3 s more. Not reproduced on a real machine.

**Cause** Go's monotonic clock stops during a suspension.

**Fix** A lease's age is the greater of its monotonic and its wall-clock age.

**Test** `TestLeaseExpiresByEitherClock`.

**Cost** A forward step of the wall clock costs one renewal. A hypervisor that freezes all clocks of a machine remains invisible to any lease.

**Options not taken** `CLOCK_BOOTTIME` also counts a suspension, but exists only on Linux and takes a system call for each request.

**Frozen clocks** were [closed later](../token-checks.md). A script showed them: it stops a router, revokes the token, and subtracts the pause from that process's clocks. Its next search returns 200, unless it reads the new map first.
No lease can prevent that: the router's state and clocks equal those of a router that never stopped, and the revocation cannot wait for it, since it may be dead.
Only a confirmation during each request would do. That takes a further read behind a barrier for every request, or the revision in every reply of a node, which changes the protocol.
