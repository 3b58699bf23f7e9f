# When is a unit indexed twice, and how do a dozen readers get it?

## Indexing twice

A replica with 27 copies outstanding used to build whichever unit came next. Larger partitions have units of up to 128 MB, which showed three faults of that rule. They were found by reading the code, and their sizes are estimates.

| Fault | Change |
| --- | --- |
| One slow sender filled all copy slots, and the units of the fast sender were then indexed twice. | A replica measures each sender, and builds a unit whose place in that sender's queue is later than its own worker would finish. |
| At the end of a build, 27 files of 44 MB drain in 10 s while all workers idle. | The same rule gives them the end of the queue. |
| A sender that was silent for 10 s counted as lost, also while the unit waited for a worker or for its turn. The slowest receiver then indexed it itself. | The sender signals every 0.5 s. That also ends the request of a receiver that has gone. |

### On 100 machines

That did not end the duplicates. With a median copy budget of 140 MB/s, of which the nodes used half, they still indexed each text **1.47 times,** at 14.5 ns a byte.
Three saturated nodes of one copyset each indexed half of its text, so none of that was a fast node helping a slow one. The causes are inferred from the code, and the changes have not run at that size.

| Cause | Change |
| --- | --- |
| A unit claimed three times its text of disk space, also while it waited for another replica. With units of 128 MB that is about 13 GB, and the nodes had 1 to 11. Further units could not start, so workers were free to repeat those that had. | A unit claims space only while this node builds or receives it. |
| A unit was overdue after 8.5 s at the latest, but eight workers on 1.3 free cores need 11 s for each. | That limit applies only on a node that builds nothing. |
| Seven busy workers of eight counted as a free one. | A second build needs half of them idle. |

Three nodes with `GOMAXPROCS=8` on two shared cores reproduce the saturation, but not the small disks. Two clusters of each version, alternating, each built 870 MB three times under traffic. The changes were not timed apart.

| | Before | After |
| --- | --- | --- |
| Times that each text was indexed | 1.47; 1.59; 1.66; 1.63; 1.66; 1.58 | 1.14; 1.11; 1.11; 1.07; 1.11; 1.15 |
| Seconds until `ready` | 13.6; 15.7; 11.8; 14.7; 9.9; 12.4 | 11.9; 8.3; 9.6; 10.0; 9.5; 7.3 |
| The same with one node throttled, two runs | 15.6; 13.6 | 13.6; 16.3 |

## Readers

| Option | Bytes that the busiest replica sends, with 3 voters and 12 readers, in indexes of the partition |
| --- | --- |
| Only voters build, and all others copy from them | 4.7 |
| All replicas claim units, and each builder sends to all | 0.9 if claims are even. A partition has about 32 units, so a replica that claims 5 sends 2.2, and each last unit is sent 14 times in series. |
| A fixed tree for each unit | About 1, but a slow inner replica delays its subtree. |
| **After two sends, redirect readers to those receivers** | About 1. Inner replicas are those that received the file first. Voters are never redirected. |

These are counts, not measurements. Every reader still receives, verifies and writes a whole index, so 12 readers on 9% of the text add 36% to a build's copies.
A replica that was added during a build used to plan other units than its peers, and so indexed everything. It now takes their plan.

## Reading the texts

A worker reads a unit's texts in the order of their audience. With the kernel's readahead, a build on a paging node read five times its texts.
A worker now disables readahead, and after its first miss loads the rest of the unit in the order of the files, 64 KiB at a time on a paging node.

One unit of 112 MB in a store of 450 MB, with an empty page cache and no eviction, three runs each:

| | Bytes read over the texts | Seconds |
| --- | --- | --- |
| Paging, before | 1.96; 1.87; 1.86 | 0.72; 0.95; 0.84 |
| Paging, now | 1.00 | 0.31; 0.28; 0.24 |
| Not paging, before | 1.00 | 0.26; 0.26; 0.25 |
| Not paging, now | 1.00 | 0.16; 0.13; 0.11 |

## First touches of the index cache: left as they are

[A reserve of pages](build-cost.md#first-touches) later moved them before the build. They took 15% of a node's CPU time on 100 virtual machines: 2 ns for each byte, or 4 ms for a huge page. The likely cause is the host's own page faults.

| Option | Why not |
| --- | --- |
| Populate the pages from a thread at idle priority | A starved thread would hold the process's lock of its mappings. The guest also cannot preempt a fault of the host. |
| Load only what this replica is asked for | The preloader would touch the same pages after the cutover, and read them from the disk again. |
| Reuse the pages of a dropped generation | It helps only a build that follows a drop, and keeps that memory from the page cache until then. |
