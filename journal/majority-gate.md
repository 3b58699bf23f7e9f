# How does a cutover proceed without a slow replica?

## Problem

On 100 machines, the gate and the cutover took 15 s at a quarter of the load and 46 s at all of it, although a majority of every partition had built the generation.
`ready` waited 10 s for the other replicas. A gate then waited 4 s for an unbuilt replica and failed, until that node had been late in every gate for 10 s. Each late node had its own 10 s.
A replica that the gate finally skipped, or could not reach, later answered without any audit.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| When does a round end? | 1 s after each partition has a quorum, or half of the round's time if that is more | A fixed 0.5 s. Audits of large partitions differ by seconds, so a third of the replicas would be skipped, and would repeat theirs after the cutover. |
| What is a quorum? | A majority of the voters, and two thirds of the readers that answer from the active generation | Voters only. A hot partition with 12 readers could then switch with 2 of 15 replicas. All readers: one slow machine would again set the time. |
| How do results arrive? | One call for each replica | A stream for each node. It needs a second path for nodes of the previous release, and 1,400 calls cost the controller an estimated 0.1 s of CPU time. |
| How does a replica know that it was skipped? | The cutover records the timestamp of the gate's audit. Each index stores that of the last audit that it passed. | A marker that is written when a replica is skipped. It needs a sync in apply, and a replica that catches up by a snapshot never applies that record. |
| What does the skipped replica compare? | Its store, catalog and segments at its current record | The gate's record, whose snapshot would pin old store data for as long as the build takes |
| What if one organization cannot be indexed? | The audit passes the others after 4 s. | One result for the partition. One unreadable text would then stop all its organizations on a new replica. |

A difference that any replica reports in time still fails the gate. The full scan after differing permission digests waits for all replicas, since a replica's own audit could not find that difference.

## Costs

- A replica that is added after a cutover audits itself too, because it cannot be told from one that was away for the whole build. It starts to answer that much later.
- A skipped replica's permission digest is not compared with the others' until the next periodic audit. Permissions are in no generation, so refusing the new one would protect nothing.
- The rebuild rate counts until every replica has the generation. So this change shortens the cutover, but the rate needs [the disk budget](one-pacer.md#the-disk) too.
- `rebuild --cutover` still runs two gates, since a cutover's response has no checks. The second reads only the rows written since the first.

## Fixed costs

With partitions of up to 4 GB, on six virtual machines with stolen cores, both gates took over 3 s, and workers started about 1.5 s after the creation.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each 0.3 ms, an audit, a plan or a copy waited for a poll of the network. With idle processors, a sleeping thread makes that poll, and its core may take milliseconds to wake. | Inferred: the gate used half a core of each node, beside three idle ones. | They wait only if no processor is idle. |
| The audit looked up each indexed document in the catalog, in the segments' order. | Those cache misses were 45% of its profile. | It compares sums, and looks documents up only if they differ. For 600,000 documents on 2 shared cores, two gates took 1.2 and 0.8 s in place of 1.4 and 1.3 (one run each). |
| On a disk with less space than three times its text, the creation waited until every node had indexed 32 MiB in a cold worker. | The code, and the workers' CPU time | A node stops after 4 MiB if the index fits one and a half times. |

On 100 machines with these changes, the two gates took 2.8 and 3.3 s. The last audits were those of partitions with 750,000 documents: each took up to 1.5 s on one core, and often started after all smaller ones.
Some missed the grace period, and repeated their audit in 0.9 to 1.5 s. Starting the largest first, and computing the catalog's digests beside the comparison, should halve the gate.

Both are now built. The store, the catalog and each generation are read in steps of their own, which run on half of the cores in order of the partitions' sizes. A generation that differs is compared again, and repaired, only once the catalog has proved intact.

## Tests

`control/gate_quorum_test.go` and `replica/self_audit_test.go` cover the rules. In `e2e.TestReplicaThatTheGateSkippedRepairsItselfBeforeItAnswers`, one node omits a seventh of the documents and does not answer the gate.
Three tests required one late replica to fail the gate. They now require that of two.
