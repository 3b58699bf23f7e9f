# Placement

## Problem

After `init`, nothing moved. A new node stayed empty, a dead node's partitions ran on two replicas until an operator acted, and the
children of a split stayed on their parent's three nodes. With 100 nodes and a failure every week, none of that can be manual.

## Who decides that a new replica is ready

The change log could already converge on a list of nodes: create a learner, promote it when its log has caught up, remove the old voter.
But a replica with a current log and no segments cannot answer. Swapping on the log alone would send queries to it, make the gate fail on
it, and set the reported progress of a build back to zero.

| Option | Outcome |
| --- | --- |
| The replica reports "can answer" in its Raft messages, and the leader waits for that | Not built. The map would name the target from the start, so routers, the gate and readiness would each need to know to skip it. |
| The map holds a `move`, and the controller completes it when its survey shows the target ready | Chosen. The target is invisible until then, the moves in the map are the rate limit's state, and a new controller just continues. Readers are the same learners, made visible. |

The cost: a dead node's partitions have two voters until the target has its segments too, not only its snapshot. The data is on three
disks from the snapshot on.

## What to balance

One weighted score of count and bytes was the first idea, and was dropped on paper: with Zipf-sized partitions it gives up even counts,
and every retuning risks oscillation. The planner instead orders its goals (zones, counts, organizations, bytes) and lets no step worsen an
earlier one, so it must come to rest. Organizations and bytes improve only by exchanges inside a zone, which leave counts and zones alone.
A model test runs 40 seeds of random additions, drains, deaths and hot spots, and requires a fixed point. Growing from 3 to 12 nodes with 48
partitions takes 108 moves, the minimum, and 2 for the control group.

`init` runs the same planner to its fixed point on the first map, so zones need no second algorithm and a new cluster moves nothing.

Wrong guesses:

- An exchange had to close a tenth of the difference between two nodes. With many partitions no single exchange does: in the model, a
  node stayed at 240 GiB against a mean of 93. The threshold is now absolute.
- A group has one move at a time, so a stalled balancing move would have blocked the replacement of a dead voter. The replacement now takes
  the move over, and a target whose disk fills is dropped. This was found by reading, not by a test.
- The first chaos step killed a node and drained it while another step emptied a second disk. That is two voters of three, and the cluster
  rightly stopped. The step now counts as a lost identity, which excludes the other.

## The largest organizations

On 96 machines, the partitions of the largest organization decided the query capacity, so I checked their spread in the planner's model.
Organization `i` had `n / i` partitions and sent queries in proportion, and every query searched all of them. Each organization's replicas
were already even to within one. Their sum over organizations was not, and neither were the leaders, which answer every read barrier.
Cells are the busiest node's load over the mean, before and after. These are estimates of a model, not measured rates.

| Nodes; `n` | Searches | Barriers | Leaders of the largest organization on a node |
| --- | --- | --- | --- |
| 12; 24 | 1.02, 1.02 | 1.62, 1.02 | 1 to 4, then 2 |
| 24; 12 | 1.27, 1.11 | 1.98, 1.66 | 0 to 1 |
| 96; 49 | 1.40, 1.08 | 2.55, 1.78 | 0 to 2, then 0 to 1 |
| 48 grown to 96; 49 | 1.34, 1.08 | 2.99, 1.60 | 0 to 2, then 0 to 1 |
| 100; 630 | 1.06, 1.02 | 1.18, 1.01 | 5 to 8, then 6 to 7 |

Growing from 48 to 96 nodes takes 899 moves instead of 831. With 49 leaders on 96 nodes, the barriers cannot be even. The weight comes from the
map, not from measured reads: it exists at `init`, when moves are free, and does not fluctuate.

Wrong guess: one weight for a leader, half for writes and half for barriers. It gave barriers of 1.80 on 96 nodes, but 2 to 10 leaders a node
instead of 5 to 6. Ordering the goals lets the partitions of small organizations restore the counts.

Replicas still do not leave a node that is slow but reachable. Routers avoid it for reads, and it passes its leadership on.

## Dead nodes and zones

Replacing everything that is unreachable would answer the loss of one zone in three by copying a third of the data into the other two,
and back later. The controller replaces nothing while at least two nodes and a quarter of all are down, and otherwise one node at a time
for every 50. The timeout of 5 minutes is a judgment: longer than a reboot, and not measured.

## Readers

A threshold alone would add readers everywhere in a saturated cluster, where each only adds indexing work. A reader needs a node with under
half the reads of the partition's nodes. The throughput that a reader adds was not measured.

## Measurements

`genswitch bench resize --cores 4`, twice, on an otherwise idle virtual machine with 8 AMD EPYC vCPUs: 40,000 documents (268 MB), 48
partitions, 300 queries and 125 edits a second, and one build after another. All 12 nodes and both routers share 4 cores.

| Step | Nodes after | Seconds | Replicas of each node | Query p99 |
| --- | --- | --- | --- | --- |
| Warm-up, no build | 3 | | 48 | 24 and 22 ms |
| Add 9 | 12 | 46 and 48 | 12 | 286 and 323 ms |
| Drain 3 | 9 | 19 and 37 | 16 | 187 and 486 ms |
| Destroy the controller's node (10 s timeout) | 8 | 24 and 24 | 18 | 520 and 597 ms |
| Restart all 8 | 8 | 13 and 11 | 18 | 155 and 111 ms |

There was no violation, and none of 65,057 and 73,061 requests failed or was refused; 0 and 4 answers were stale. The reported progress of
a build fell back by at most 2%. Query p99 is well over 150 ms while replicas move. A build alone, on the final 8 nodes, gave 94 and 62 ms.
The likely cause is that up to 18 snapshot restores and segment copies share four cores with the queries, at normal priority; it was not
profiled.

Two later runs of the same command, with faster searches and messages, and [the weights above](#the-largest-organizations):

| Step | Seconds | Query p99 | That of the largest organization |
| --- | --- | --- | --- |
| Add 9 | 28 and 26 | 132 and 73 ms | 184 and 108 ms |
| Drain 3 | 13 and 12 | 97 and 44 ms | 190 and 69 ms |
| Destroy the controller's node | 22 and 22 | 90 and 70 ms | 198 and 170 ms |
| Restart all 8 | 8 and 7 | 48 and 63 ms | 73 and 80 ms |

Replicas were exactly even after each step. There was no violation, and none of 40,350 and 39,009 requests was stale, refused or failed.

An earlier run with 10,000 documents on a machine at a load average of 200 also had no violation and ended even, but 28 of 63,439 requests
failed during the rolling restart, when query p99 reached 21 s.

Chaos runs drawn from additions, drains, dead nodes, splits and a selection of other faults passed 50 of 50 seeds (201 to 210, 301 to 324
and 401 to 416), with 42 additions, 50 drains and 24 dead nodes. Only the last 16 ran on the final quiescence timing.
