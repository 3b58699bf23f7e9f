# An organization that loads late

## Problem

On 100 machines, fd18165e loaded 90% of 338 GB in 170 s, and had not finished at the timeout of 440 s. Nodes 13 and 14 ran out of disk while the median node had 7 GB left.

| Time, s | What the logs and the machines' samples show |
| --- | --- |
| 0 to 130 | The second largest organization was on nodes 12 to 14. Node 12 lost 4.5 cores to its host, and node 14 about 2.5. The partition took about 20 MB/s in place of 100, so it looked like a small organization, and missed the early cut. |
| 130 to 200 | The others had finished, and it took about 50 MB/s. It was cut only at 60% of a node's mean data, 5.8 GB. |
| 200 to 274 | Both halves stayed. A move of 3 GB to a node near the mean gained nothing by present sizes, so only small partitions left. |
| 275 to 400 | Three of its four partitions started to move, and **no copy finished for 110 s.** The leadership went back and forth between nodes 13 and 14, and each change discarded the snapshots, of up to 3 GB. Node 13 sent 230 to 440 MB/s for nothing. |
| 300 | The load had almost stopped, so it counted as ended, and readers started. Replicas that were leaving no longer counted, so node 13 **received** a partition of 3 GB. |
| 313 to 555 | The disks were full. Node 14 had 8 GB of texts and 10.5 GB of indexes, for all four partitions. Open snapshots kept the collector from freeing replaced text files. |

The samples have the number of leaderships of each node, but no log names the reason of a transfer. The targets' staged bytes fell to zero in the same samples in which those numbers changed, at 290, 300, 314, 338, 348 and 380 s.
My first guess was that a scrub had interrupted the snapshots, but that is logged, and did not occur.

A quarter of the largest organization was also cut at 5.4 GB, which left it five partitions. No limit of size explains that. The inferred cause is the limit of 10,000 requests a second, which counts a load's documents.

## Design

| Decision | Reason |
| --- | --- |
| A leader that is sending a snapshot does not yield for its delay or its indexing lag, and does not return the group to the preferred leader | The next leader starts over. It still yields for a full or stalled disk, an overdue apply or commit, and an unreachable voter. The cost is that a slow leader can stay for the length of a copy. |
| The move that replaces the leader completes after the group's other copies | For the same reason. |
| The limit of 60% compares the sizes that are expected in a minute | In an even load, the partition and the mean grow alike, and nothing changes. |
| Of two fast-growing partitions on a node, one moves to the copyset that grows least | Their node limits both rates, so present sizes justify the move too late. |
| Leaving replicas count against a target whenever they have half of the mean weight | A node that is being emptied is no target. |
| A partition that gains 1 GiB a minute is not split by its requests | Its limit of size follows soon, and the requests end with the load. |
| Readers from 0.9 times the mean node's searches, in place of 1.4, and up to 35% more data | In that run, the slowest 1% of the queries were those of one partition of the second largest organization, with two slow machines among its three. At 1.0, the narrowest of its partitions got none for one of four sets of names. |

## The model

`TestLateOrganizationSpreadsOutBeforeItFillsACopyset` gives the second largest organization a fifth of its rate for two thirds of the load, and then all that its nodes take.
The model has no leaders, and no limit of the disk: the test bounds the peak. **These figures are modelled,** as the range of four sets of names. The changes were measured together, not each by itself.

| | Before | Now |
| --- | --- | --- |
| Late organization: load, s | 291 to 294 | **219 to 225** |
| Late organization: fullest node at its peak, over the mean without readers | 2.01 to 2.06 | **1.44 to 1.68** |
| Even load: load, s; peak | 182; 1.34 to 1.57 | 182; 1.51 to 1.61 |
| Skewed load: load, s; peak | 203 to 240; 1.52 to 1.89 | 193 to 228; 1.61 to 1.96 |
| Even load: then until settled, s | 128 to 146 | 128 to 152 |
| The same, if a fifth of the nodes are too late to take a reader | | 144 to 171 |
| Even load: cores of the busiest node | 5.2 to 5.3 | **4.8** |
| Partitions a query, even; skewed | 1.77 to 1.85; 1.71 to 1.77 | 1.77 to 1.85; 1.83 to 1.88 |

The twelve further readers add 6% to the voters' data. In that run, the median node had 4.8 GB of disk left with two generations. With 36 readers in place of 24 smaller ones, that becomes about 3.8 GB (extrapolated).

## Not done

- None of this has run on real machines.
- A snapshot still starts over under a new leader. Keeping the staged texts, whose keys name their content, would make every interruption cheap.
- The controller does not see that slow nodes hold a load back, so the organization is cut only once it speeds up. A node counts as slow after two minutes.
- A load that has stalled still counts as ended.
