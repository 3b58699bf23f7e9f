# Readers by search time

## Problem

A reader needed 3,200 read barriers a second on each replica of 8 cores. A partition of the largest organization saturates its nodes at fewer, because its searches take
milliseconds. In the run of dabfccc8 on 100 machines only one reader was added, and on a slow machine.

## The rule

A partition's load is the time that its searches have run, plus 0.25 ms for each read, in cores. The planner divides it among the partition's nodes by their cores. It does not use the
nodes' own measurements, which would lag behind each new reader by the smoothing time and add too many.

Nodes are hot at 30% of their cores. It was [a tenth](#on-24-machines) while a reader took minutes, as in the table below.
Each reader also costs a copy in every build, so it needs nodes that are 1.4 times as busy as the others.

The largest organizations now get theirs [by their expected load](expected-load.md). An earlier test modelled the layout of `large`, with routers that fill the least loaded replica first. These are figures of a model, at a mean load of one core.

| Ratio to the other nodes that adds a reader | Readers | Busiest node over the mean |
| --- | --- | --- |
| No readers | 0 | 2.5 |
| 1.7 | 22 | 1.66 |
| 1.5 | 30 | 1.40 |
| **1.4** | **35** | **1.24** |

## Wrong guesses

- **The threshold applied to one partition's load.** One copyset then stayed at 2.7 times the mean, with four partitions that were each just below it.
  It now applies to the nodes, and any partition that causes a fifth of their load can get the reader.
- **A sum of counters, valid while the number of reporters is unchanged.** If one node misses a survey and another the next, the sum jumps by a replica's whole history.
  Each replica now has its own difference.

## On 100 machines

[The first run](full-size-spreading.md) showed two faults that the model lacks.

- **The nodes that most needed a reader sent it most slowly.** Snapshots and segments were paced by the waits of the sender's searches, down to 8 MiB/s. On a saturated node those wait whatever the rate.
  A reader of 5 GB took 60 s from a moderately busy copyset, and 93 to 241 s from saturated ones, although a copy at 8 MiB/s takes about 2% of one core. A copy may now always use about 5% of each core after the first,
  and snapshots follow the network's budget as segments do.
- **Readers left within seconds of a fall of the load:** 9 of 31 within 8 s, after minutes of copying. A peak now fades by the partition's size.

[A second run](#the-second-run-on-100-machines) had both changes.

## On twelve machines

Does a saturated copyset now send a reader of 5 GB at the speed of its network, and do [the other generators](divided-generators.md) relieve one that stalls? Both need real machines, but no more than twelve servers and five generators.

The largest of 20 organizations had 5.1 GB in one partition, and 3,500 queries and 1,400 edits a second, which is far more than three nodes serve. One run each, on different machines, with no violation:

| Change | Snapshot and its restore | Segments | Why |
| --- | --- | --- | --- |
| A least rate of 16 MiB/s for each spare core, as a timeout of each wait | 96 s | 54 s | The network's budget stayed unused. Each 128 KiB also waited for a timer and a poll of the network, which take milliseconds on a saturated node. |
| No wait while the copy is behind that rate | 50 s, at about 90 MB/s | 88 s | The segments came from the one replica whose network budget had fallen to 20 to 36 MB/s. The other two had about 130. |

**So a reader of 5 GB still takes over two minutes from saturated nodes,** and one of 1 to 2 GB from merely busy ones took 19 to 27 s. Copying the segments from all replicas, and during the snapshot, is the next step.

In both runs a quarter of all requests were degraded, nearly all of them the largest organization's stale answers. Its waits for the index averaged 3 ms, so lag was not the cause. My inference is that its refused puts left over
1,024 documents awaiting their texts, since the generators repeat no refused edit, and every answer is then stale. Searches that [starve the indexing workers](load-spreading.md) are another candidate, and in both runs a replica had not indexed the load when the traffic began. [Neither was the cause](degraded-requests.md). Doubling the organization's least share of concurrent edits did not lower the refusals.
In the second run, generators that lost 3 cores together were still the bottleneck in 7 of 16 windows; there were only three.

## On 24 machines

With [copies from all replicas](copies.md), a partition could add five readers at once. One run at the full load showed that the rule was then too eager.

- **The cold first seconds of traffic brought ten readers,** although the busiest node had three idle cores and the p99 was 45 ms. The run ended with 24, which added a quarter to each build and left 3 GB of disk.
- **Five at once were no faster in sum.** They shared three sources, and all arrived after 40 s.
- **A stalled node reported 20 s of searches a second,** and a new controller acted on its first sample. It started ten more. A replica's load is now at most its cores, and a controller measures for 5 s first.

A second run had a threshold of 35% and two readers at once, and was too late. The first build had no reader, its hot nodes had twice the mean search time, and the largest organization's worst p99 was 301 ms. With three or four readers it was 176 to 203.

- The hot nodes were just under the threshold before that build. It is now 30%, and 75% during a build, since a copy harms a short build and arrives after it.
- Between the build and the drop, no node had space for a reader and a third generation. A reader now needs the space for two generations of its whole node, and is removed if a running build would lack space.
- A reader of 3 GB took 16 s alone, which its disk limits, and two took 27 s. Three now start at a time, which doubles the partition's capacity. I estimate 60 s for the 5 GB partitions of `large`, where a mean node has space for exactly one.

## The second run on 100 machines

Within 31 s of the first reader, 29 had started, and 27 served 75 s after it. The searches of the node at the 90th percentile fell from 2.1 times the mean, at half load, to 1.4 at both half and full load.
**The busiest node stayed at 2.3 to 2.7,** where I had estimated 1.6. Its searches took three times as long as others', and I did not find out why. Four readers were at twice the mean.

- Two readers were removed in the first build, which left the fullest node 0.5 GB of disk.
- The median node with a reader finished a build 3 to 4 s after the median node without one.
- **Readers went to all three nodes of a copyset,** since those are equally idle. In the second build, two such nodes finished 17 s after the median, one of them still copying its reader, and `ready` waited for their common partitions.
  A limit of one reader in a copyset should let the majority finish first. It was not tried.
