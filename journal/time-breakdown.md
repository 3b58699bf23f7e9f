# Where the main job's time goes

**This is 3% of the full size:** 1.5 million documents and 10.1 GB of text, where the test corpus has 50 million and 338 GB. No cluster of machines was available,
and `standard` is the largest profile of full-length documents for one machine. Twelve nodes and two routers shared 24 cores and one disk of an AMD EPYC virtual machine that ran nothing else, so the network was loopback.
[The last run at full size](large-runs.md) is of a much earlier commit.

    benchmarks/time_breakdown.py --profile standard --nodes 12 --warm-up 20s --serve 6s

The commit is 6dcd72e0. Cells have three runs, or their range. No run had a violation or broke a guard. A node had *finished* when its files had 99% of their final size, to about 0.3 s. [`bench script`](../benchmarks/README.md#where-the-time-goes) has since replaced that script.

| | Bulk load | Build under live load | Gate and cutover | Rollback |
| --- | --- | --- | --- | --- |
| Took, s | 110.8; 100.2; 98.9 | 14.7; 11.8; 11.6 | 0.44; 0.43; 0.38 | 0.09; 0.11; 0.11 |
| Limit, s | 14 | 3.7; with the writeback, 6.6 | 0.04 | About 0.01 |
| Times the limit | 7 to 8 | 3.1 to 4.0; 1.8 to 2.2 | 10 | 10 |
| Half of the nodes had finished, s | 109.5; 98.0; 98.1 | 13.8; 11.0; 11.1 | Too short to sample | Too short to sample |
| 90% | 109.8; 98.0; 98.4 | 14.7; 11.8; 11.6 | | |
| The last | 110.0; 98.3; 98.4 | 14.7; 11.8; 11.6 | | |
| Long tail, s | At most 0.3 | Under one sample | | |
| Until 90%: cores computing | 42 to 48%, with sending and file calls | About 84% | | |
| In sockets and TLS | Not separated | 6% | | |
| In file calls | Not separated | 5% | | |
| Idle, waiting for the disk | 17 to 22% | 2% | | |
| Otherwise idle | 35 to 36% | 3% | | |
| Threads blocked, on the disk or in the kernel | 12 to 15 | 7 to 12 | | |
| Threads waiting for a core: of nodes; of workers | 4.1 to 4.4; 1.3 to 1.6 | 1.7 to 2.2; 13 to 14 | | |
| Why the last were last | Nothing stands out: the load's clients set the pace of all | More work: 928 to 933 MB of segments, against 795 to 815 on the first, which ended 1.4 to 1.9 s earlier | | |

The shares of sockets and files are the nodes' only, from profiles of the build's first 6 s. The routers' 2 cores count as computing.

| Single requests, over the whole job | Median, ms | p99, ms |
| --- | --- | --- |
| Query | 3.7; 3.3; 3.2 | 21; 18; 18 |
| Edit | 4.5; 4.0; 3.9 | 88; 46; 53 |
| Revocation | 4.1; 3.6; 3.6 | 77; 47; 55 |

The slowest 1% of the queries took 29 to 31 ms on average: 6 to 7 in the search, 6 to 8 between the client and the router's handler, 4 to 5 at the read barrier, and 3 to 4 on the way to the node.

## How the limits are counted

They are estimates from [earlier measurements](rebuild-roofline.md) on machines of this kind. The disk was not measured again.

| Phase | Count |
| --- | --- |
| Bulk load | 13 GB of text files and about 10 GB of segments, each written once at 1.6 GB/s |
| Build | 10.1 GB at the 123 MB per CPU-second of a minimal indexer, on the 22.1 cores that the [floor of the live load](../benchmarks/README.md#the-cost-of-a-query-and-of-an-edit) leaves. Writing 10.5 GB of segments takes 6.6 s, which may outlast the cutover. |
| Gate | 4.5 million document replicas at [215 ns](incremental-gate.md), on 24 cores |
| Rollback | Two commits in turn, as long as a median edit each |

## What it suggests

Nothing was changed for speed.

- **The build is busy, and has no tail.** So each node needs less to do. The workers got 10 to 11 cores, and indexed 67 to 81 MB per CPU-second.
  The live load took 6.4 to 7.7 cores before the build, against a floor of 1.9. The nodes took about 4 more during it.
- **The load mostly waits.** Over half of the cores are idle, and the disk takes 500 to 570 MB/s, or 5.5 bytes for each byte of text. I did not isolate whether syncs, the bulk window or the load generator binds.
- **The hard cases are elsewhere:** slow machines, hundreds of routers, and real networks. One machine of equal nodes shows none of their tails.
