# Partition sizes

## Problem

On 100 machines, a query searched 3.8 partitions on average, and one of the largest organization 16. The limit of 500,000 documents would give that
organization 256 at 6 TB. The other limit, a third of a node's mean data, depends on the order of a load: an organization that is loaded first is all the data
there is, so it splits into at least as many partitions as there are nodes. Partitions never merge.

## Options

A cut between organizations costs a query nothing, and a cut inside one costs every query a call and a barrier. So the two need different limits.

| Limit for a cut inside an organization | Outcome |
| --- | --- |
| 16 GiB | On paper: the 41 GB of `large` take 4 partitions of 10 GB, each a whole node's share, and 7,200 queries a second reach 12 nodes. |
| A share of a node's mean | On paper: `large` needs about 0.45 of the mean, and a lone organization at least 1. No share fits both. |
| **1 GiB for each partition that the organization has** | The count grows with the square root of its size: 8 for 41 GB and 32 for 540 GB, in any order of loading. Siblings also stop reaching their limit together, since each split raises it. |

`BenchmarkGrowth` is a model with the real split policy and planner, on 100 nodes. Cells are for a concurrent load; then for one organization after another.

| Corpus | Rule | Partitions a query | Moved share of the data | Heaviest node over the mean | Time until the last move, over the load's |
| --- | --- | --- | --- | --- | --- |
| 333 GB | dabfccc8 | 3.8; 12.3 | 0.64; 0.96 | 1.03; 1.03 | 1.5; 1.6 |
| | Square root | 2.5; 2.6 | 0.35; 0.82 | 1.13; 1.07 | 2.9; 2.6 |
| 6 TB | dabfccc8 | 36; 37 | 0.20; 0.68 | 1.03; 1.03 | 0.03; 1.3 |
| | Square root | 6.5; 6.3 | 0.46; 0.85 | 1.03; 1.03 | 0.14; 1.2 |

A floor of 4 GiB in place of 2 saved only 5% of the partitions a query, and left one copyset of 9 nodes with 2.3 times the mean search load.

## Costs

- Later splits move more data, and a move of a large partition takes longer. On 24 nodes in three zones, 24% of the data moved in place of 18%, so that test's bound rose from 20 to 25%.
- The largest organization of `large` is on 24 nodes, which then search 2.6 times the mean. [Readers](readers.md) correct that.
- A split still pauses its searches in proportion to its documents. So a document counts as at least 4 KiB, which bounds a partition at 4 million.

## A wrong guess

At 6 TB the heaviest node first had 2.2 to 3.0 times the mean. The largest organization's 96 replicas put 96 nodes at their limit of search load, so they refused
even the smallest partition, and the other four took everything. Forbidding moves for searches onto heavy nodes fixed the data, but left one node with 5 times the
searches. The cause was the precision of an estimate: a search weight under 1/64 of the greatest now counts as 0.

## On separate machines

The model assumes that a move copies as fast as a node grows. Do splits and moves keep up with a bulk load on real disks, and how much disk does a node need meanwhile?
Six machines with the 10 GB of text that each has in `large` can answer that.

**They do not keep up.** 20 GB in 20 organizations loaded in 132 s, and the moves ended 98 s later. A replica of 1 to 2 GB took 35 to 60 s, against 6.5 s a GB on an idle machine, and the three replicas of a partition move
one after another, all fed by its leader. Several small partitions moved forth and back. The fullest node used 12.6 GB at the peak and 7.8 at the end.
For the 41 GB of `large` that extrapolates to a quarter of an hour.

## Keeping up with a load

With [faster copies](copies.md), all replicas of a partition move at once. The model now has rounds of a second, a node that takes at most 110 MB/s of a load, and copies of 130 MB/s during it and 200 after it.
These are its figures for 333 GB on 100 nodes, offered within 178 s, and one set of organization names. Each row builds on the last.

| Policy | Load; then until settled, s | Moved share | Replicas that returned within 2 minutes | Fullest node at its peak, over the final mean | Partitions a query |
| --- | --- | --- | --- | --- | --- |
| Concurrent moves alone | 261; 18 | 0.46 | 171 | 1.9 | 2.57 |
| An organization is cut by its size a minute later, up to 4 times its own | 183; 8 | 0.28 | 128 | 1.5 | 2.91 |
| Balance within what the cluster gains in about 15 s, and no return during a load | 183; 17 | 0.16 | 0 | 1.1 | 3.01 |
| **Only a partition with over half of a node's share of the load, while the others grow too** | **188; 13** | **0.16** | **3** | **1.4** | **2.72** |

The outcome varies with the names. Over eight sets, the load took 182 to 201 s and settled 11 to 19 s later, and the peak was 1.1 to 2.0.
One organization after another settles in 7 s, with 2.75 partitions a query. At 6 TB such a load moves 1.3 times the data, and leaves a node 11 peers.

| Tried | Why not |
| --- | --- |
| Each partition's own growth alone | An organization that loaded alone was cut at a quarter of its limit: 3.5 partitions a query in place of 2.8, and four for 1.5 GB. |
| Twice its size in place of four times | The load took 211 to 217 s. |
| Expected sizes in the planner too | A sequential load moved 3.2 times the data, since each growing partition pushed the others away. |
| No split during a move | No gain, and once 88 s until settled. |

The planner can end in a local minimum of the search load. For 12 sets of names in `TestSearchesAndLeadersOfLargeOrganizationsSpreadOut`, 9 ended over 1.2 times the mean with moves in series, and 7 with concurrent ones.
Moving the busiest node or the busiest partition first did not change that. It needs exchanges of two partitions.

### Real loads without `--split-org`

| One run each | Text | Load | Settled after it, with 6 s of confirmation | Partitions of the largest organization | Least disk left for builds |
| --- | --- | --- | --- | --- | --- |
| 24 machines | 84 GB | 134 s | 20 s | 4 | 5.4 GB |
| 100 machines | 338 GB | 202 s | 43 s | 8 | 1.2 GB |

The second misses the aim of 30 s, and the model's 13. It started 1,760 moves of replicas, of which 61 returned one to a node that it had left. Its fullest node had twice the mean node's data, the worst of the model's range.

## The pause of a split

Splits of 320,000 documents paused their partitions for 0.4 to 0.9 s in that run, so one of 16 GiB would take 3 to 7 s (extrapolated). On an idle machine, the child's catalog takes 0.13 s for 500,000 documents,
and then the parent's removals 0.16 s beside 0.14 s for the child's segments. These designs remove that work from apply.

| Design | Verdict |
| --- | --- |
| **Apply writes only to the store until the catalogs are ready** | Built. Over 50 callers rely on the catalog being as current as the store, so the division keeps the replica's lock, and only the change log passes it. Searches still wait. |
| Both sides clone the catalog and the index, hide the other side's hashes in `View`, and delete them in the background | It would free searches too. But every reader of the catalog's pages must then filter, and the index has documents that the catalog lacks, which changes scores unless a table of statistics is used. |
| Both sides are built ahead of the record, and follow the log until it | Exact, but it needs a second set of indexes in the parent's directory. |

In `BenchmarkSplit`, with 500,000 documents, writes now wait 21 to 36 ms for the store's flush. Searches wait 264 to 377 ms, as both did before.

That flush wrote whatever the node's memtable held, and failed `split_pauses_revocations` once: 45 ms against a baseline of 2. The leader now flushes before it appends the record, and the division starts after the flush in apply.
These are the slowest revocations of that script, in ms, on three cores of a busy machine:

| Before | With the earlier flush | And the later division |
| --- | --- | --- |
| 38, 57 | 19, 10, 16, 3, **210**, 26 | 7, 7, 11, **42** |

The bold runs overlapped a compilation. Followers still flush everything in apply, so the child's first election waits for that on one of them.
The injected defect `drop-split-writes` shows that the checker notices if the writes during a division never reach the catalog.
