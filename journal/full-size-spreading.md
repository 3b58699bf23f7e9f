# Spreading, tables and one round at full size

## Question

dabfccc8 left the p99 of 150 ms between a quarter and half of the load on `large`. Since then, routers spread a hot organization, partitions are larger and get readers, a split organization is searched in one
round with a table of statistics, and a build's disk budget and gate no longer follow the slowest machine. Which share of the load holds now, how long does the job take, and what sets both?
One machine cannot show 100 routers choosing at once, or the tail over 100 noisy machines.

## The run

One run of `large` at ad09bc03, with seed 3355967213: 50 million documents (338 GB) on 100 virtual machines of 8 AMD EPYC cores in three zones, and 13 load generators. It cost 184 core-hours.
Settings were the defaults, except that `init` cut the 19 largest organizations into the 8, 5, 4, 3 or 2 partitions that the default policy gives them, since [moves are too slow](partition-sizes.md#on-separate-machines) for a load of three minutes.
The mean machine lost 0.9 to 1.8 cores to its host, and its network is a tunnel that takes 0.6 to 1.0 more.

**No promise was violated in 382 million checks. No share of the load that was served for 10 s kept every guard, so there is no rebuild rate.** The raw rate at half of the load was 6.2 MB/s per core.
The job at the full load was canceled, because serving alone had already failed there.

| Share of the full load | 1/4, first and cold | 1/2, after 90 s | 1/2, in the build | All | 1/4, at the end |
| --- | --- | --- | --- | --- | --- |
| Readers | 0 | 16 to 18 | 18 to 21 | 27 to 29 | 22 |
| Query p50; p99, ms | 26; 350 | 21; 315 | 38; 719 | 35; 1,025 | 13; 139, and 168 in the worst 10 s |
| The same for dabfccc8 | | 35; 656 | | 66; 1,038 | 17; 107 |
| The largest organization | 94; 552 | 66; 599 | 207; 1,241 | 248; 1,519 | 25; 162 |
| Organizations of one partition (a 2% sample) | 20; 176 | 17; 176 | 29; 404 | 25; 597 | 10; 125 |
| **Limit:** one plain round trip | 6; 54 | 5; 47 | 8; 155 | 6; 54 | 3; 36 |
| Revocation p99, ms | 190 | 217 | 548 | 1,451 | 140 |
| Stale, refused or failed | 0.34% | 0.07% | 1.4% | 3.6% (dabfccc8: 12%) | 0 |
| Busiest node's search time over the mean | 4.1 | 3.3 | 2.8 | 1.6, saturated | 2.0 |
| Mean cores: node; workers; router | 1.7; 0.1; 0.2 | 2.1; 0.1; 0.3 | 2.5; 1.4; 0.3 | 3.6; 0; 0.5 | 1.3; 0; 0.2 |
| Sending; stolen; idle | 0.6; 1.8; 3.6 | 0.8; 1.4; 3.2 | 1.0; 1.1; 1.7 | 0.9; 0.9; 1.9 | 0.7; 0.9; 4.9 |
| Messages a second that all nodes sent | 255,000 | 476,000 | 518,000 | 872,000 | 256,000 (dabfccc8: 370,000) |

| A query at a quarter of the load | Partitions | Rounds | Calls | Barriers | Time in searches |
| --- | --- | --- | --- | --- | --- |
| Mean: dabfccc8; now | 3.8; 2.6 | 1.8; 1.15 | 8.0; 2.5 | 4.4; 2.6 | 4.2; 4.0 ms |
| The largest organization | 16; 8 | 3.8; 1.75 | 40; 8.3 | 18; 8.2 | 15.4; 14.8 ms |

| | Bulk load | Build and cutover at half of the load |
| --- | --- | --- |
| Took | 178 s, and a minute until the moves ended | 52.8 + 2.8 s, and 12 s until the p99 had fallen |
| **Limit:** the mean machine's new files at 250 MB/s | 33 s | 16 s |
| Times the limit | 5.3 | 3.4 |
| Half of the machines had finished; 90%; the last | 161; 177; 179 s | 29; 41; 56 s |
| Long tail; last over median | 2 s; 1.1 | 15 s; **1.96** (dabfccc8: 5) |
| Until 90%, cores computing: node; workers; router | 1.5; 0.6; 0.5 | 2.6; 1.7; 0.3 |
| Sending; idle for the disk; otherwise idle; stolen | 0.7; 0.2; 3.6; 1.0 | 1.1; 0.0; 1.2; 1.0 |
| MB/s of a machine: sent; written | 59; 137 | 66; 110 |
| Revocation p99 | 239 ms (dabfccc8: 9,470, from its generator) | 548 ms |
| Rollback; second cutover | | 0.7 s, and 1.1 until all routers had it; 3.3 s |
| Why the last were last | No machine stood out. The rate fell from 3.0 GB/s in the first minute to a mean of 1.9; the cause was not isolated. | Three were saturated by the largest organization's searches. Two had half as much again to build for a reader, and the last of them lost 3.9 cores. |

## What stands in the way

1. **The generators stalled.** In 29 of 33 windows one sent late, by up to 3 s. Their delay and the HTTP stage are 80 to 98% of the slowest 1% for organizations of one partition. So these tails overstate the cluster's, by an unknown amount.
2. **The largest organization saturated its 24 nodes at half of the load.** Its queries waited 57 to 179 ms for a search slot. My guess was that half as many partitions would cost much less. But one round has no threshold, so each partition
   ranked a whole page in about 2 ms, and the same 15 ms fell on half as many nodes. Ranking was 60% of all nodes' CPU time at the full load.
3. **[Readers came too slowly](readers.md#on-100-machines),** in 60 to 241 s each. With two generations, a node with one had 0.8 GB of disk left for builds.

Readers of 5 GB are coarse where a node holds 10 GB. The next run should compare 16 partitions for the largest organization, which need almost none.
