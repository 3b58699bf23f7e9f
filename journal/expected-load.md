# A layout for the expected load

## Problem

In [the run on 100 machines](full-size-witnesses.md), the first 75 s at the full load broke the guards until 32 readers had arrived. The readers then gave their nodes 15 GB of text in place of 10,
and one was left with 0.5 GB of disk. The busiest node had 2.3 to 2.8 times the mean search time throughout.

## What the run's samples show

- **The busiest node's searches were not slow.** Its copyset held all four partitions of the fifth largest organization, the metric counts calls, and a call searched four partitions, in 0.9 ms each.
  A second node of that copyset lost 4.4 cores to its host. The planner saw no fault, since it took a search's cost to be proportional to the bytes searched.
- **Most of a search's cost is fixed.** At half of the load, one partition took 0.76 ms for unsplit organizations, 1.24 at a mean of 2.4 GB, and 1.63 at 5.1 GB.
  With its call and witness, the model uses 1.1 ms plus 0.165 for each GB. So cutting a partition of 5 GB in two adds 57% to the cost of its searches, and takes only 22% from each of its nodes.
- **The organizations of 2 to 20 GB had 54 partitions,** and caused more searches of a partition than the largest one did.
- **Copysets had fallen apart.** Five of the largest organization's eight partitions had voters from two or three of them. Each replica's move was judged alone, so one could go while the others found no room.
- **The 100th node** is the fourth of the last copyset, and is no idle spare: every node had 9.8 to 10.8 GB. Its zone has 34 nodes, which each hold 3% less than the others.
- **Small organizations loaded first.** The mean node had 61% of its final text after a third of the load's time, and the largest organization's last splits came in the second half.

## Options

These are figures of arithmetic with those costs, for the largest organization's 41 GB and 7,260 queries a second. A machine has 7.5 cores, of which the router, the network and the writes take 2.3.

| Layout of the largest organization | Cores of its nodes | If one of them is lost | Mean node | Most text on a node, GB |
| --- | --- | --- | --- | --- |
| 8 partitions without readers | 7.3 | 9.7 | 4.6 | 10.1 |
| On nodes that hold nothing else | 6.5 | 8.8 | 4.6 | 11.7 |
| The same with one reader each | 5.3 | 6.5 | 4.6 | 13.1 |
| 12 partitions | 6.8 | 8.8 | 4.9 | 10.1 |
| 16 partitions | 6.5 | 8.3 | 5.2 | 10.1 |
| Three readers each, on top of other data | 5.3 | 5.8 | 4.6 | 15.2 |
| Two readers each, counted as data | 5.5 | 6.2 | 4.6 | 11.0 |
| **Three readers each, counted as data** | **5.1** | **5.5** | **4.6** | **11.4** |

A loss is no rare case: about one machine in twenty lost over two cores to its host. One reader in a copyset would let a majority finish early, but its node is still late, and cannot give up whole partitions.
Putting a small split organization on one copyset saves calls, but it is what made the busiest node. Not cutting it saves the searches too.

## Design

| Decision | Reason |
| --- | --- |
| The expected load has the fixed cost of a search | It comes from sizes alone, so it is there before the first query, and no data moves with the time of day. |
| An organization's partition may have 60% of a node's mean data, up to 6 GiB | Fewer searches. A partition's width bounds its limit, so the last of four siblings no longer waits for 7 GiB. |
| A partition with 1.4 times a mean node's searches on each voter gets three readers, in one copyset, when the load has ended | With one or two, their nodes gave up single replicas: 24 nodes had 3.1 to 3.6 peers in place of 2, and settled in 45 to 70 s. |
| Readers count as data | Their nodes have no more to build than the others. They still add 12% to the bytes that a build copies. |
| The measured share of the traffic can only lower the expectation | A large organization that nobody searches loses its readers. A small busy one gets them by [the measured load](readers.md), as before. |
| A partition's moves to another copyset are judged together | Peers of a node fell from 4.9 to 2.9, and the busiest node from 1.56 to 1.16, with a better choice of the readers' nodes. |
| The busiest nodes may exchange two partitions | Of 24 runs of `TestSearchesAndLeadersOfLargeOrganizationsSpreadOut`, 12 ended over 1.2 times the mean without exchanges, and one with them. That one had a partition of two split organizations, of which only the first was counted. |
| A node with 9% too much data may exchange two as well, once nothing else moves | If a tenth of the nodes are too late to take a reader, the worst case fell from 1.18 times the mean data to 1.08. |

[A run on 100 machines](#on-100-machines) then changed the limits, and gave the largest organization four partitions with six readers each. The next two sections describe the design before that.

## The model

`BenchmarkGrowth` runs the real planner and split policy. **All figures below are modelled,** as the mean and the worst of eight sets of names, for 338 GB on 100 nodes.
In a *skewed* load, the smallest organizations are complete after 45% of the time. The model divides a partition's searches equally among its replicas.

| | Before, even load | Skewed | Now, even load | Skewed |
| --- | --- | --- | --- | --- |
| Busiest node's cores over the mean, at the first query | 1.60; 1.72 | 1.63; 1.75 | **1.15; 1.17** | **1.15; 1.22** |
| Cores of the mean node | 4.87 | 4.85 | **4.60** | **4.60** |
| Partitions a query | 2.68 | 2.64 | 2.27 | 2.27 |
| Heaviest node's data over the mean | 1.05; 1.13 | 1.08; 1.12 | 1.05; 1.08 | 1.05; 1.08 |
| Peers of a node | 4.0 | 5.1 | 3.2 | 3.2 |
| Load, s | 186; 195 | 205; 227 | 182; 185 | 215; 244 |
| Then until settled, s | 17; 19 | 20; 48 | **66; 98** | **94; 149** |
| Moved share of the data | 0.16 | 0.40 | 0.42 | 0.60 |
| Fullest node at its peak, over the final mean without readers | 1.34; 1.85 | 1.65; 2.02 | 1.37; 1.44 | 1.72; 2.16 |

The cost is the minute after a load, in which the readers are copied. Before, the same copies ran under the full traffic. With the earlier sizes of partitions, the mean node stays at 4.88 cores and the busiest has 1.23 times that.
A round of the planner at 1,000 nodes takes 150 to 180 ms in place of 70. **The fullest node of a skewed load is no better than before:** it holds both halves of a late split until one has moved.

| Other clusters, even load | Busiest node: before; now | Mean cores: before; now |
| --- | --- | --- |
| 9 nodes, 20 GB | 1.02; 1.04 | 3.17; 3.05 |
| 24 nodes, 84 GB | 1.09; 1.15 | 3.63; 3.46 |
| 100 nodes, 6 TB, without readers | 1.18; 1.16 | 14.8; 14.7 |

## On real processes

One run had 49 nodes on three cores, with 650 MB whose sizes the controller saw multiplied by 256. The largest organization's four partitions each got three readers before the traffic, three of those sets in one copyset,
and the nodes' directories had 85 to 94 MB. No answer violated a promise. The machine was overloaded, so that run says nothing of durations or latency.

## On 100 machines

One run of 7f70dbab loaded in 251 s and settled 95 s later, with 24 readers and 11.0 to 11.7 GB on 97 nodes. The fullest disk kept 5.7 GB, against 1.2 before. At the full load, the busiest machine used 6.8 cores and the mean about 5.5.
**The run was still worse than the previous one,** with a p99 of 490 ms in the build. Searches had become half as costly again for reasons outside the layout, and the layout had three faults.

| Fault | Cause | Now |
| --- | --- | --- |
| 220 moves in the first minute of traffic, and more after the drop | Three readers for the measured load came within 9 s, on cold nodes. Each put its node 30 to 45% above the mean, and raised the mean for all nodes that balancing had left right at their limit. | A node must exceed its limit by a margin, which is 7 points under traffic. Two partitions of 100 nodes then move at a time, none for peers, and none in a build. |
| Those readers | The time in searches includes waits for a core: 1.5 to 1.6 times the mean was only 1.15 to 1.2 times its CPU use. | A reader needs 1.8 times the other nodes' load, in place of 1.4. |
| One node held a reader beside a partition of the second largest organization, and 15 beside a smaller one | A reader needed about 10 GB free on its node before any partition had left, and a move of 5 GB needed 11, which is about what a node had. That cause is inferred. The limit also allowed a quarter more searches than one reader has. | The cluster as a whole needs the space for builds, and a move that of the measured replica. The limit is 5% above one reader once the load has ended. |

**These corrections have run only in the model.** Limits that were wider at rest made the planner loop, since a move for peers then undid one for data. So the margin only decides whether a move starts.

### Fewer partitions still?

In that run, a replica of the largest organization took 2.2 to 2.6 ms a search, and 2.65 cores. With the fitted slope, a partition of 10 GB takes 1.45 times as long. Writes cost a node about 0.1 cores for each GB.
These are extrapolations from that run.

| Partitions; replicas of each | Cores of their nodes | Mean node | Text on a node, GB |
| --- | --- | --- | --- |
| 8; 6, as it ran | 6.3 | 5.5 | 11.4 |
| 8; 9 | 5.7 | 5.7 | 12.6 |
| **4; 9** | **5.8** | **5.1** | **12.6** |
| 4; 12 | 5.4 | 5.2 | 13.8 |

I first dismissed four partitions, having compared their wall time with the CPU time of eight. At equal bytes they leave the mean node 0.6 cores more, and halve the calls for which a query waits.
So an organization's partitions may be 2.1 times as large from the fourth on. The first two cuts stay early, since a load needs several copysets. A partition gets up to two copysets of readers.

| Modelled, as above | 8 partitions, even load | Skewed | 4 partitions, even load | Skewed |
| --- | --- | --- | --- | --- |
| Cores of the mean node | 4.60 | 4.60 | **4.28** | **4.29** |
| Cores of the busiest, which now holds the second largest organization | 5.2 | 5.2 | 5.2 | 5.2 |
| Partitions a query | 2.27 | 2.27 | 1.79 | 1.80 |
| Readers' share of the voters' data | 0.12 | 0.12 | 0.24 | 0.23 |
| Load; then until settled, s | 182; 66 | 214; 99 | 182; **134** | 215; **145** |
| Fullest node at its peak | 1.40 | 1.74 | 1.47 | 1.78 |

With the real disks' space, and a tenth or a fifth of the nodes too late to take a reader, the model still placed all readers, and settled within 187 s. On 18 real processes with scaled sizes and thresholds,
one partition got six readers at once, and a job under traffic moved nothing and violated no promise. The readers started 14 s after that load had ended, when its measured growth had faded.

[The first run with four partitions](late-loads.md) changed the limits of readers again. Before it, these doubts stood. The cost of a search in 10 GB is extrapolated, and a paragraph, which sets the p99, takes longer there. `init --split-org` with 8 gives the earlier layout.
For the other organizations, 80 and 100% of a node's mean in place of 60 saved 0.08 and 0.11 cores in the model. A skewed load then took 238 and 250 s in place of 214, and its peak was 2.1 and 2.4 in place of 1.7.

## What failed

| Attempt | Outcome |
| --- | --- |
| Readers during the load, while they are small | They take their nodes' capacity for writes. The load took 204 s in place of 182, a skewed one 260 in place of 223, and neither settled sooner. |
| Each reader starts when a suitable node is free | The nodes that had yet to get one took data meanwhile, and gave it up again: 118 s until settled. All readers are now queued in the map at once. |
| Expected sizes in the planner, by 15 to 60 s | No lower peak, and up to a fifth more moves. |
| A node's leaving replicas count against it after the load too | 10 to 20 s more until settled. During a load, they lowered the peak from 1.92 to 1.74, and the moved share from 0.71 to 0.58. |
| Exchanges with the four least loaded nodes of each zone | They changed nothing: those nodes have few, large partitions. The search now visits the whole zone. |
| Exchanges for data while other moves run, or from 6% | They competed with moves that would have sufficed: 83 s until settled in place of 64, and a peak of 1.59 in place of 1.39. |
| Any exchange that gains | Edits then traded two partitions of 5 GB back and forth. Their sizes must now differ by an eighth. |
| Earlier cuts for a fast-growing organization, at 40% of a node's mean | A skewed load took 196 to 199 s in place of 210, but a query searched 2.35 partitions in place of 2.27, and after an even load up to 2.57. |

## Not done

- The controller does not know a node's stolen time, so the partition of the second largest organization can have two slow machines among its three.
- The nodes of busy partitions hold as much data as the others. By arithmetic, 15% more on the idlest nodes would relieve them by only 0.13 cores.
- Of several new copysets, the planner fills one before it starts on the next.
- Searches still wait while a split divides the catalog, and partitions of 10 GB will lengthen that.

## A move that edits enabled

`TestBusyClusterMovesLittleAndNothingInABuild` drew its edits in the order of a map, and failed 42 of 100 runs once the second organization had readers.
In 6, edits of 0.5% let a partition of 64 MiB move between two light nodes to reduce their peers, since only that kind of move had no margin at rest. With the margin, 245 such runs passed. Narrower limits alone left 6 of 210 failing.
The other 36 counted exactly six moves to three new nodes, although other voters may follow. The test now checks the targets, and draws its edits in a fixed order.
