# Cutover, rollback and the control group

## The problem

Hundreds of routers cannot switch at one instant, and an index that merely looks finished must never take traffic. The
switch has to be gated on lag, deletes and permissions, survive the loss of its coordinator at any step, and be undone
within 30 s.

## What other systems do

These are second-hand notes. They come from a survey written for this project, which itself read its sources only in part.
None of those sources was opened again here, and no figure in this section was measured.

| System | Reported mechanism | Taken from it |
| --- | --- | --- |
| DBLog, Debezium | The copy runs in chunks while the log is followed. A row that changes during its chunk is left to the log. | Replay runs during the scan, and the scan leaves to replay whatever changed after the snapshot. One timestamp replaces the marker pairs, since each stored text has its own. |
| Vitess | The switch needs lag under 30 s, stops writes while it drains, and gives up after 30 s. The old shards then refuse late queries. A separate tool compares every row. | The partition enforces the route, not the router. `verify` is the dry run. The full comparison is part of the gate. Stopping writes was not taken: both generations read one log. |
| gh-ost | Lag is measured with heartbeats written into the log. A failed cutover changes nothing. | Lag is the age of a record that the controller appended and the generation has passed. |
| Venice | Future, current and backup versions all take live writes. Readiness, once reached, stays. | The rollback target stays current, so rollback needs no gate. `ready` survives lag, and lag is checked again at the switch. Replay starts from a position, not from a fixed 24 hours back. |
| Elasticsearch reindex | A snapshot is copied, later changes are the caller's job, and deletes are forgotten after 60 s. | What to avoid: tombstones never expire, and the gate looks for deleted documents. |

The survey found no system that gates a cutover on permissions.

## Decisions

Only the chosen option of each was built. The others were rejected by argument, not by measurement.

**The control group replicates one value with compare-and-swap.** The alternative was one log command for each operation.
That puts the rules inside Apply, where they must stay deterministic across releases and cannot look at a clock. The gate
needs a clock: it checks that its record is under 5 s old in the same function that builds the next map, just before the
proposal. The cost is that every change logs the whole map, which is acceptable for changes made by operators.

**Delivery is committed too.** A client that saw `ready` must be able to query the generation everywhere. Keeping the
partitions' acknowledgements in the leader's memory would make `ready` regress after an election whenever one partition lacks
a majority. So the map holds the last configuration that all partitions committed, and clients are shown that one. Each
change costs a second control commit.

**A silent replica is found by probes, not by a deadline.** The comparison takes time in proportion to the data, so any
deadline on it would exclude the largest replicas first. A node is left out after two failed probes of 1 s each. A replica that
was left out refuses queries until it reaches the gate's timestamp.

**The lag check is repeated.** If the comparison took over 3 s, up to three rounds follow that check only `built` and `lag`.
Otherwise a large cluster could never pass a result that expires after 5 s.

**A void gate is not always run again.** After a pause or a drop of the candidate it is, and it then fails with the
reason. After a route change the cutover returns `epoch_conflict`, since running again would undo the rollback that preempted it.

**A retry is not a conflict.** With a plain `if_epoch` comparison, a cutover that succeeded and lost its reply would get 409,
which means "not applied". The map records the kind and the `if_epoch` of the last route change, and the same request gets 200.

**Slow attempts are joined, not abandoned.** A timeout for each attempt would have to be under a second for a paused node, and
would then cancel every large write on a busy one. Reads are hedged instead, and a silent write asks the other replicas who leads.

## Measurements

Three nodes and two routers on loopback, 14 partitions, 20,000 documents of about 590 bytes, timed by an HTTP client. The
machine has 32 cores and was shared with builds and tests (load average 13). These figures show protocol latency. They say
nothing about the gate's cost on a large corpus.

| Case | Runs | Result |
| --- | --- | --- |
| Cutover, gate included | 5 | 35 to 47 ms |
| Rollback | 5 | 14 to 23 ms |
| Cutover with one node under SIGSTOP | 3 | 2.42 to 2.62 s, nearly all of it the two probes |
| Rollback with one node under SIGSTOP | 3 | 9 to 10 ms |
| Listing generations with one node under SIGSTOP | 3 | 1.00 s, the status timeout |
| Slowest query while the control leader's node is stopped | 3 | 0.97, 1.27 and 1.27 s; none of 1,627 failed |
| Slowest write, same runs | 3 | 1.01, 1.41 and 1.41 s; none of 1,390 failed |
| Route, cutover and rollback with two of three nodes stopped | 2 | 503 after 7.5 to 8.0 s |

The slowest requests match the election timeout of 0.8 to 1.6 s: a read barrier needs a leader, wherever the query is sent.

## Wrong guesses

- The first plan served the cluster status from the control leader. The status matters most when an unproven replica waits for
  a lost voter, and then there may be no control leader. Routers now ask the nodes directly.
- Retiring an identity in the map seemed enough to disarm its disk. It is not: the volatile mark of the old identity still
  proved that disk, so two disks that returned together after a forced recovery were a majority of the old membership until they
  saw a newer map. This was found by reading the code. Nodes now delete the marks of retired identities. The first test of it
  passed without the fix too: it replaced the disks one after the other, and the second disk then knows that the first is retired.
- The status called a group healthy as soon as a replacement was a voter. The retired identity was still the fourth voter, so
  replacing the next disk at that moment lost the majority. An end-to-end test found it. Such replicas are now `reconfiguring`.
