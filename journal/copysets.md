# Copysets, and defaults for an unknown corpus

## Problem

The run on 24 machines needed partition counts for the largest organizations, and higher split limits. With the defaults, a model of that load cut the largest organization into 16 partitions,
moved 46% of all replica data, and left each node with 18 Raft peers. Each pair of nodes then has too few messages to share a frame.

The floors are 2 peers for 3 replicas, one call for an organization that fits on a node, and no move beyond evening out the hash of the organizations.

## Decisions

| Decision | Reason |
| --- | --- |
| A new cluster has disjoint sets of three nodes | 2 peers, and one call can read several partitions. |
| Balance data, not counts, to 3% | Disjoint sets cannot share the work of a build, so the heaviest one decides its duration. |
| One greedy rule for single moves | It replaces the balancing of counts and three kinds of exchange. |
| Split at a third of a node's mean data, from 1 to 8 GiB | In a concurrent load, each organization's share is known after seconds. The largest splits at 8% and 17% of the load, while moves are small, and then no more. |
| 500,000 documents stay the limit | A split's pause grows with them. With 6.7 KB documents, that ends partitions at 3.35 GB. |
| A reader at 400 reads a second for each core | By arithmetic, the old 1,000 would have copied 3 GB in `quarter` to relieve nodes of less than one core. Not measured. |

## The model

`go test ./internal/node/control -run '^$' -bench Growth -benchtime 1x` loads organizations with Zipf sizes in 200 rounds, under the real planner and split policy. A move copies as fast as the mean node grows.
**These figures are modelled, not measured on a cluster.** Cells are 45a9ed9, then this design. Organizations send queries in proportion to their size.

| Nodes; text; order | Peers of a node | Partitions; calls for a query's round | Moved data | Heaviest node over the mean | Moves after the load, over its duration |
| --- | --- | --- | --- | --- | --- |
| 6; 10 GB; concurrent | 4.7, 2.0 | 1.2, 1.2; 1.2, 1.0 | 12%, 0.5% | 1.10, 1.01 | 0, 0 |
| 24; 84 GB; concurrent | 17.7, 2.0 | 4.1, 1.7; 3.4, 1.3 | 46%, 7% | 1.09, 1.03 | 0.3, 0 |
| 100; 333 GB; concurrent | 25.9, 3.8 | 12.5, 3.8; 10.4, 2.5 | 51%, 30% | 1.16, 1.09 | 0.6, **1.0** |
| 100; 6 TB; concurrent | 90.9, 4.8 | 94, 36; 19.1, 4.9 | 34%, 14% | 1.02, **1.03** | 0.3, 0 |
| 24; 84 GB; one by one | 17.4, 2.0 | 4.3, 4.1; 3.4, 2.4 | 45%, **56%** | 1.18, 1.01 | 0.2, 0.2 |
| 100; 333 GB; one by one | 25.7, 6.1 | 12.6, 12.3; 10.3, 6.5 | 58%, **113%** | 1.20, 1.04 | 1.8, 1.3 |
| 100; 6 TB; one by one | 93.7, 2.6 | 82, 37; 22.2, 5.3 | 71%, 40% | 1.01, **1.03** | 2.4, 0.8 |

Bold cells are worse. An organization that is loaded first is the whole cluster's data, so it still splits at 1 GiB, and partitions never merge.

## Messages on one machine

`bench costs --documents 20000 --nodes 9 --cores 6`, with the same binary but for the first placement. **One run each,** on a busy virtual machine, at a tenth of the request rate that a node of 8 cores has.

| For each query; edit | Frames | Reads and writes | CPU time, µs |
| --- | --- | --- | --- |
| 8 peers | 7.9; 12.0 | 41; 75 | 3,449; 6,286 |
| 2 peers | 7.0; 10.9 | 38; 70 | 3,611; 6,897 |

Frames fell by a tenth. **No gain in CPU time is shown:** it rose here, and fell from 2.5 to 2.1 cores for the whole live load in the same runs.

## What it costs

- While a node is down, two others take all its searches, and they alone send its replacement's data.
- Two slow nodes of 12 are in one copyset 18% of the time, and a quarter of the partitions then has no fast majority. With scattered replicas, about 5% always have none.
  The controller separates them only after two minutes, since that moves all data of a node. This is tested in the planner's model only: two trials with real processes moved nothing.
  In one the nodes were idle, and idle nodes reported at most 5 ms. In the other the machine was overloaded, and all nodes were late.
- Two of three full `uneven` runs at d209b3fa broke the latency guard, with a p99 of 200 and 541 ms against 74. Their slowest queries waited for both slow machines, which were probably in one copyset.
  **Scattered replicas were not run for comparison,** so copysets may be the worse choice where slow machines change within minutes.
- Growing from 3 to 12 nodes takes up to 2% more moves than the minimum, which the old planner reached.

## What failed

| Attempt | Outcome | Then |
| --- | --- | --- |
| Plan the second and third replica's move again in each round, and store nothing | It passed while a modelled move took one round. In a real load, half-moved partitions looked like an imbalance, and small ones went back and forth within a second. With durations, the model of 24 nodes moved 31% and had 3.9 peers. | Queued moves in the map: 18%, and 2.0. |
| Estimate search load from the number of an organization's partitions | A split at 98% of the load tripled the estimate of each partition, and started moves of 9 GB. | Estimate from bytes: 7%, and no move after the load. |
| A split's child gets only its parent's voters | Children of moving partitions stayed between two copysets: 8.7 peers after loading one by one. | It gets the remaining moves too: 2.0. |

A ring of overlapping copysets, with 4 peers, would share builds and failures more widely. It was not built.
