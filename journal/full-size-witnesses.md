# Witnesses, cheaper paragraphs and delegated builds at full size

## Question

On [24 machines](quarter-size-runs.md), serving at the full load holds every guard, and a build breaks that of the largest organization. At the full size that organization has twice the partitions, and three times the queries.
With default settings, does the load reach a good layout, do readers arrive in time, which share of the load holds through a whole job, and at which rate? Smaller clusters lack that fan-out, and the hosts' stalls of 120 machines.

## The run

One run of `large` at c0455cef, with seed 2746046899 and default settings: 50 million documents (338 GB) on 100 virtual machines of 8 AMD EPYC cores in three zones, and 18 load generators. It cost 245 core-hours.
The mean machine lost 0.5 cores to its host, half as many as in [the previous run](full-size-spreading.md), so the comparison flatters this one. No generator was the bottleneck in any window.

**No promise was violated in 862 million checks. Two jobs at half of the load kept every guard from the warm-up to the second cutover, at 9.4 and 8.6 MB/s per core.** The minute after the drop kept them once, at 149 ms, and once not, at 231.
The job at the full load broke both guards of latency, so there is still no rebuild rate. Both jobs at half of the load had the 36 readers that the full load had brought.

| Share of the full load | Half | Half, in two builds | All, while readers arrive | All | All, in the build |
| --- | --- | --- | --- | --- | --- |
| Readers | 37 | 36; 37 | 0 to 31 | 32 | 33 |
| Query p50; p99, ms | 8; 34 | 15; 75 and 71 | 19; 220 | 16; 95 | 28; 176 |
| The same in the previous run | 21; 315 | 38; 719 | | 35; 1,025 | |
| The largest organization | 14; 47 | 27; 105 and 95 | 73; 638 | 38; 222 | 85; 269 |
| Worst 10 s: all; the largest | 34; 49 | 87; 117 | 318; 1,650 | 110; 244 | 224; 332 |
| **Limit:** one plain round trip | 2; 20 | 5; 47 and 53 | 6; 34 | 5; 30 | 9; 60 |
| Revocation p99, ms | 52 | 112; 124 | 115 | 87 | 157 |
| Stale, refused or failed: all; the largest | 0 | 0 | 0.06%; 0.48% | 0.007%; 0.06% | 1 request |
| Busiest node's search time over the mean | 1.8 | 2.6; 2.4 | 2.3 | 2.8 | 1.7 |
| Mean cores: node; workers; router | 1.9; 0; 0.4 | 2.6; 1.0; 0.4 | 3.1; 0.2; 0.6 | 2.9; 0.2; 0.6 | 3.4; 0.8; 0.6 |
| Sending; stolen; idle | 1.0; 0.5; 4.2 | 1.4; 0.5; 2.2 | 1.3; 0.6; 2.1 | 1.3; 0.5; 2.4 | 1.5; 0.5; 1.2 |
| Messages a second that all nodes sent | 443,000 | 473,000 | 830,000 | 892,000 | 899,000 |

The first 4 s of traffic, on cold nodes and connections, had a p99 of 0.7 to 1.0 s and 3,094 refusals. The 244 ms at the full load come from one spike of 2 s, when two readers arrived and the benchmark read the cluster's status; three other windows there had 106 to 124.

| A query | Partitions | Rounds | Calls | Witnesses | Barriers | Time in searches |
| --- | --- | --- | --- | --- | --- | --- |
| Mean, at half of the load | 2.7 | 1.02 | 2.6 | 3.1 | 0.2 | 3.5 ms |
| The largest organization | 8 | 1.05 | 8.4 | 12.1 | 1.0 | 13.0 ms |
| The same at the full load, in the build | 8 | 1.84 | 8.8 | 11.6 | 2.3 | 17.7 ms |

| | Bulk load | Build and cutover: at the full load | At half of it | Again |
| --- | --- | --- | --- | --- |
| Took | 202 s, and 44 until the moves ended | 62.3 + 5.0 s, and 11 until the p99 had fallen | 42.8 + 1.8 s | 43.5 + 2.3 s, and 2.8 for the last replica |
| MB/s per core | | 5.4, raw | **9.4** | **8.6** |
| **Limit:** the mean machine's new files at 250 MB/s | 35 s | 17 s | 16 s | 16 s |
| Times the limit | 5.8 | 4.0 | 2.7 | 2.8 |
| Half of the machines had finished; 90%; the last | 160; 196; 202 s | 49; 53; 58 s | 25; 30; 44 s | 27; 32; 48 s |
| Long tail; last over median | 7 s; 1.3 | 5 s; 1.2 | 14 s; 1.7 | 16 s; 1.8 |
| Until 90%, cores computing: node; workers; router | 1.6; 0.6; 0.5 | 3.4; 0.9; 0.6 | 2.9; 1.4; 0.4 | 2.8; 1.4; 0.4 |
| Sending; idle for the disk; otherwise idle; stolen | 0.7; 0.1; 4.0; 0.5 | 1.5; 0; 1.1; 0.5 | 1.5; 0.1; 1.3; 0.5 | 1.5; 0.1; 1.4; 0.5 |
| MB/s of a machine: sent; written | 71; 145 | 75; 93 | 112; 149 | 103; 139 |
| Rollback; second cutover | | 0.6; 8.1 s | 0.2; 2.0 s | 0.2; 2.1 s |
| Why the last were last | The rate fell from 3.2 GB/s to a mean of 1.7, as ever fewer partitions were still being loaded. | All five held a reader, and so had half as much again to receive. | Two nodes of one copyset held readers, and wrote only 135 MB/s. | The same in another copyset, one of which lost 3.6 cores. |

## What stands in the way

1. **Serving the full load takes 4.8 of the 7.5 cores,** against 3.2 at half of it. A build needs about 85 core-seconds on each machine, and a node that leaves a core idle for the sake of latency has 1.6 cores for it.
   Ranking is 48% of a node's CPU time, a quarter of it paragraphs; [short queries](short-queries.md), [long ones](long-queries.md) and [the rest](serving-limits.md) all have flat profiles now.
   The tunnel takes 1.25 cores for 16,000 packets a second. Nodes send 15 messages for each query, counting those of edits.
2. **The largest organization's 13 to 18 ms a query keep its nodes near saturation,** even with readers. It then asks its home partition first, and two of its calls fall back to barriers, so it has four or five round trips of 9 ms in series.
   The busiest node, mostly the same one, had 7.3 s of searches a second in only twice the mean count; its searches were slow for an unknown reason.
3. **Readers make the tail of a build.** At half of the load, 90% of the machines finished in 30 to 32 s, which with the gate would be 13 MB/s per core. Readers fill all three nodes of a copyset, so that no majority is early.
   One reader for each copyset is the next step. They also left 0.5 GB of disk.
4. **A drop stalled the network for 15 s:** the plain round trip's p99 rose from 20 ms to 78 to 107 after each of the three drops.

## The stall after a drop

Nodes were meant to [free a dropped generation at 64 MiB/s](search-load.md), but only while a quarter of the disk was free for builds, so that the next build would not wait for the space. These disks never had that quarter.
A node now closes the files at once, which returns the space, and paces only the memory. Does that remove the stall? Two clusters of three machines, each with a machine's data of `large`, ran the two versions at the same time.

| p99 in ms at half of the load, as old; new | Before the build | 20 s after the first drop | The next 45 s | 20 s after the second drop |
| --- | --- | --- | --- | --- |
| First attempt: plain round trip | 26; 19 | 61; 30 | 15; 6 | 51; 35 |
| **Second attempt: plain round trip** | 14; 10 | **42; 11** | 18; 14 | **52; 5** |
| Revocations | 45; 108 | 86; 28 | 43; 28 | 115; 17 |
| Queries | 23; 37 | 24; 18 | 23; 18 | 33; 15 |

The first attempt kept only the file's blocks until their turn, so the next garbage collection freed them all with the file. In the second, a node's memory fell from 9.0 to 5.3 GB within 55 s, against 5 s before, and the stall was gone.
The disk space had returned within 5 s in both versions. The old cluster's machines became slower late in that run. **This has not run at full size.**
