# A flood of token checks made a router's revocations fail

**Found by** an independent model-run test of overload.

**Symptom.** With 6,000 clients that asked for user tokens, or for an unknown path, over half of another organization's ACL changes failed.

**Cause.** Each such request read a partition behind its barrier, with hedges, before admission. The router's lease renewal waited behind those reads.

**Fix.** Concurrent checks share a read that starts after all of them have arrived. A read starts when the previous one ends, or after 100 ms, so a router runs at most 14.

**Rejected.** Checking after admission lets a router with an old lease answer a revoked token with 403 or 404 instead of 401. Only one read at a time would double the wait
on a slow link, against a timeout of 1.4 s.

**Test.** `auth.TestTokenChecksShareOnlyReadsThatFollowThem`.

**Cost.** A check waits for up to one more round trip, and at most 100 ms.
