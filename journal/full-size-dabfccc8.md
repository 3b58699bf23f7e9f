# dabfccc8 at full size

One run of `large`: 50 million documents (338 GB) on 100 virtual machines of 8 AMD EPYC cores and 32 GiB in three zones, each with a node and a router, and 10 load generators.
Settings were the defaults, except that `init` cut the 12 largest organizations into 16, 8, 5, 4, 3, 3 and 2 partitions. The cluster had 452 partitions.

**No promise was violated in 520 million checks. No phase kept every guard, so there is no rebuild rate.** The cluster leaves the p99 of 150 ms between a quarter and half of the full load (60,000 queries, 25,000 edits and 3,000 permission changes a second), with a third of its cores idle.

The machines are noisy. Their network is a tunnel that takes 0.7 to 1.2 cores of each. The mean machine lost one core to its host, a tenth lost about three or more, and neighbors were often slow together.

## Serving, without a build

| Share of the full load | 1/8, at the end | 1/4 | 1/2 | All |
| --- | --- | --- | --- | --- |
| Query p50; p99, ms | 15; 89 | 17; 107 | 35; 656 | 66; 1,038 |
| The same for the largest organization | 48; 132 | 53; 168 | 312; 1,024 | 131; 1,655, with its refusals |
| The same for organizations of one partition (a 2% sample) | | 12; 61 | 23; 128 | 39; 515 |
| **Limit:** one plain TCP round trip, p50; p99 | 2.5; 31 | 3; 35 | 7; 56 | 7; 97 |
| Revocation p99, ms | 63 | 86 | 202 | 573 |
| Stale, refused or failed | 0 | 0 | 1.4% | 12%, with about 80% of the largest organization's queries |
| Mean cores of a machine: node; workers; router | | 1.2; 0; 0.3 | 2.1; 0.3; 0.4 | 3.0; 0.5; 0.6 |
| Kernel and tunnel outside those; stolen; idle | | 0.8; 1.0; 4.5 | 1.0; 1.4; 2.7 | 1.0; 0.9; 1.9 |
| Partition searches a second on a node: 10th percentile; mean; greatest | | 209; 1,310; 4,581 | 553; 2,074; 4,671 | 989; 2,248; 3,813 |
| Messages a second that all nodes sent; frames | | 370,000; 349,000 | 574,000; 524,000 | 931,000; 763,000 |

| A query at a quarter of the load (sampled profiles) | Share | Partitions | Rounds | Calls | Barriers | Time in searches | p50; p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One partition | 58% | 1 | 1 | 1.04 | 1 | 1.2 ms | 12; 61 ms |
| Other split organizations | 30% | 4.3 | 2.4 | 8.5 | 5.5 | 5.2 ms | 25; 98 ms |
| The largest | 12% | 16 | **3.8** | **40** | **18** | 15.4 ms | 54; 172 ms |
| Mean | | 3.8 | 1.8 | 8.0 | 4.4 | 4.2 ms | |

- Of the largest organization's 59 ms, the search on the critical path is 4. Barriers take 17, the ways to and from nodes 24, HTTP 7, and hedged calls and confirmations 3 each.
- At half of the load, 114 ms of its mean and 439 of its slowest 1% were the queue for a search slot, mostly on four nodes. Those had over one idle core each.
- At the full load, the nodes' CPU time was: ranking 46% (of that, permission masks 6), statistics 8, hits' texts 8, links 9, indexing edits 8 and applying them 3. System calls were 9% across these.
- Segments were not extended before half of the load. Extension then took up to 1.9 cores of the busiest machines, and a quarter of the searched documents were in extended segments at the peak. Each new generation starts again.
- Only one read-only replica was ever added, and no replica moved for load.

## The main job

| | Bulk load | Build at 1/4 of the load | Build at the full load |
| --- | --- | --- | --- |
| Took | 253 s, and 65 until the moves ended | 53 s | 76 s |
| Gate and cutover; rollback; second cutover | | 14.9; 0.3; 5.7 s | 46 s, and it ended as the load was lowered to 1/8; then 0.9; 4.6 s |
| Raw MB/s per core, create to cutover | | 6.2 | 3.5 |
| **Limit** | 34 s for the disks, but 204 for the largest organization's one generator | 14 s | 14 s |
| Times the limit | 7.4; 1.2 | 4.9 | 8.7 |
| Half of the machines had finished; 90%; the last | 180; 238; 254 s | 24; 30; **122 s** | 41; 61; **over 190 s** |
| Long tail | 16 s | 92 s | Over 130 s |
| Until 90%, mean cores: node; workers; router | 1.5; 0.8; 0.4 | 2.0; 2.2; 0.3 | 2.9; 1.6; 0.5 |
| Of the node's, in the kernel | 0.5 | 0.6 | 0.5 |
| Sending (kernel and tunnel outside those processes) | 0.7 | 1.2 | 1.2 |
| Idle for the disk; otherwise idle; stolen | 0.1; 3.5; 0.9 | 0.0; 1.6; 0.7 | 0.0; 1.0; 0.8 |
| MB/s of a machine: sent; written | 60; 133 | 73; 128 | 37; 85 |
| Query p50; p99, ms | | 24; 375 | 76; 1,035, and 15% degraded |
| Revocation p50; p99, ms | 84; **9,470** | 22; 224 | 75; 717 |
| Why the last were last | They hold the largest organization, whose last 6% took 88 s at its generator's pace. | Two machines lost 3.2 and 4.3 cores, and the slower one's disk budget collapsed. | The same on three machines. Two took in only 5 to 10 MB/s. |

**The limits** are estimates. A node writes 3.45 GB of segments, and in the load 4.6 GB of text files too; such disks have written up to about 250 MB/s. Indexing 338 GB once at an estimated 123 MB per CPU-second needs 4 s of the free cores, and copying two thirds of the segments 12 s at the network's 200 MB/s.
A machine has *finished* when its files have 99% of their final size. The idle cores are means with the start and the end: in a build's steady phase, 0.2 were idle.

- **The generation was `ready` at 93%,** and the cutover passed while a slow node had a quarter of it. Ten replicas were still indexing 75 s later, at 1/8 of the load. Only the three last machines had a median disk budget under 30 MB/s: stolen cores delay syncs at any write rate, and each late sync cost 30% of the budget.
- **A copyset with two slow machines** left the third with 14 or 15 of its 15 leaderships, and it was the node that the slowest queries waited for most at half of the load.
- In the first build, opening and verifying new segment files took 17% of the nodes' CPU time.

## What the benchmark got wrong

- **One generator sends all of an organization's requests.** The largest one's machine lost 3 to 6 cores throughout the first job. After its rollback the p99 was 0.9 to 1.7 s, nearly all in the stages `http` and `load_generator`. In the first build, `http` was half of the slowest 1%; organizations on other generators had a p99 of 85 ms if unsplit, and 180 if split.
- The revocation probe of the bulk load also runs on that machine, which reached its limit of 20,000 connections. So the 9.5 s are probably the generator's; routers were not excluded.
- At the full load, 2.5% of the requests failed or were dropped by the generators' limit on requests in flight.
- `bench script` has no monitors, no profiles of queries and no figures for each machine. The generators were patched to ask for the profiles of 2% of the queries, and the servers were unchanged. The hard limit of 20,000 open files could not be raised, and `vm.max_map_count` was 65,530; no node or router logged an error for either.

**Not run:** faults, 300 routers, `helpdesk` traffic, and a second seed. The run took 17 minutes.
