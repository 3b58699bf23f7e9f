# A leader that could not open a connection kept leading

**Found by** an independent model-run test of scale.

**Symptom** Its partition refused every write and revocation, and a rollback never completed.

**Cause** Large appends need a second connection, while heartbeats went on over the first. A leader's fitness had no term for progress.

**Fix** One rule for all causes, in `changelog/progress.go`. A leader whose oldest uncommitted entry or unconfirmed barrier is 2.4 s old steps down
and tells the follower with the longest log to campaign, if the followers that are not late form a majority. A replica is late while its own writes or
applies take over 0.8 s, so an overload of all replicas moves nothing. A leader that has resigned is late for 10 s, doubling to 154 s, and for as long
as its own barriers are slow. A network that is slow for all therefore costs a group of three one election for each such period.

**Test** `TestLeaderThatCannotReplicateResigns`. `TestEquallySlowDisksCauseNoElection` and `TestEquallyStalledLinksCauseOneElectionPerPenalty` bound
the elections.

**Cost** Writes in flight at a resignation have an unknown outcome, and routers repeat them. A preferred leader whose fault shows only while it leads
stalls its group for about 3 s at each return.

**Rejected designs** Raft's transfer waits for the successor to have the whole log, which is what fails. A penalty for the whole node would let one
hot partition move all its leaderships.
