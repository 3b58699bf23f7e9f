# A sizing model of 0.1.0

**The figures for 900 million documents are extrapolations** from one run each at 1/72 and 1/18 of that size.
[Another entry](large-runs.md) has the runs.

## The model and its error

Both runs used virtual machines of 3 AMD EPYC cores and 12 GiB, each with a node and a router, and had the same data on each node: 1.56 million
document replicas and 10.6 GB of text. The tunnelled network and the hypervisor took about a quarter of the cores. Each constant is fitted to
the run on 24 nodes, and its error is that of its prediction for 96. So the errors test more nodes, but not more data on each node.

| Quantity | Model | Predicted for 96 nodes | Measured | Error |
| --- | --- | --- | --- | --- |
| Disk of a node, two generations | 1.43 × its text + 0.6 GB | 15.7 GB | 15.7 GB; fullest node 18.9 | 0% |
| A new generation, all replicas. Two thirds of it cross the network. | 1.40 × the cluster's text | 474 GB | 471 GB | +1% |
| Anonymous memory of a machine, peak in a build | 200 bytes × its documents + 0.56 GB a core | 2.0 GB | 2.1 GB; highest 2.6 | −6% |
| Bulk load | 2.15 MB/s a core | 544 s | 703 s | −23% |
| Scan of a build, on a saturated cluster | 2.9 MB/s a core | 405 s | 382 s | +6% |
| Catch-up after that scan | Constant | 48 s | At least 184 s | −74% |
| Gate on a saturated cluster | 82 µs for each document of a node | 127 s | Over 180 s | −29% or worse |
| Create to ready, at a quarter of the load | 8.1 MB/s a core | 144 s | Not run | |
| Queries without refusals | 140 partition searches a second for each core | 7,500 a second | Between 5,400 and 10,800 | +39% to −31% |

The 200 bytes are twice the [measured live heap](wide-profile.md#results). Most times are underestimated because they follow the slowest
node, and a larger cluster has a slower one. At 140 searches a core the query p99 was 1.1 s. It was under 150 ms at half of that rate on 24 nodes,
and 170 ms at a third of it on 96. **Leave idle cores for a rebuild:** a saturated cluster builds three times slower, and its gate takes minutes.

## Queries cost in proportion to the organization

A query searches every partition of its organization. If organizations send queries in proportion to their size, as in the benchmark, then

    partition searches a query = sum over organizations of (share of the queries × partitions)

| Corpus | Largest organization | Searches a query, with partitions of 2 GB for the largest organizations |
| --- | --- | --- |
| 12.5 million documents | 10 GB | 1.9 |
| 50 million | 41 GB | 5.4 |
| 900 million | 540 GB | 40 |

More nodes with proportionally more data therefore serve few more queries. Compute this sum from your own traffic first. The default partition
of 1 GiB about doubles it; the runs used `init --split-mib 3072 --split-documents 1000000` and `--split-org`.

## 900 million documents and 6 TB

For 100 nodes of 8 such cores and 32 GiB, with 3 replicas. Rates are those of the run on 96 nodes, where it has one.

| Resource | Extrapolation | Fits? |
| --- | --- | --- |
| Disk | 260 GB a node, and 310 GB on the fullest. Provide 500 GB, for a third generation and a dead node's share. | Yes |
| Anonymous memory | 10 GB a node | Yes |
| Page cache | About 22 GB for 84 GB of index in each generation. In the runs, one generation fitted and two did not quite. | Untested at this size; needs NVMe |
| Network | 60 MB/s from each node during a build at a quarter of the load | Yes |
| Bulk load | 75 minutes | |
| Rebuild, without the gate | 9 minutes with almost no traffic (14 MB/s a core, over 45 s), 15 at a quarter of the load, and over 40 when saturated | Misses the target of 10 minutes under traffic |
| Gate | On four cores of each node: 1 minute when idle (8 µs a document), and over 13 when saturated | |
| 60,000 queries a second | **About 17,000 cores.** The 800 serve about 2,800 a second. | **No** |

The last row assumes that the largest organization sends 9% of the queries. If nearly all queries go to organizations of one partition,
the same constant gives 430 cores. That is optimistic, because each search then also carries more of the routers' and the edits' cost.

## At ten times that size

1. **Queries of the largest organizations** are the first bottleneck, as they already are at 6 TB. With ten times the data and the traffic in
   the same proportions, their cost is a hundred times higher. Each further partition [costs its messages and term lookups](fan-out.md#partition-size),
   however few documents it scores, so more nodes cannot keep up. Only much larger partitions, with more replicas of each, would lower that.
2. **The slowest node** decides when a generation is ready, because every reachable replica must be within 2 s of its log at once.
3. **The limit of 100,000 partitions** is close: 60 TB needs about 70,000 at the default size. That many have run only on
   [simulated nodes](coordination.md#the-limit-of-partitions), where the gate's coordination took 1.5 s and a rollback 1.3 s.

## The model after 100 machines

These are the sources of [the plan for 6 TB](../docs/sizing.md#900-million-documents-and-6-tb). **All results are extrapolations,** by a factor of 18 for cores and of 90 for disk reads.

| Quantity | Source | Arithmetic |
| --- | --- | --- |
| A search of a partition | [1.1 ms plus 0.165 for each GB](expected-load.md), fitted up to 5 GB | 3.1 ms at 12 GB, the mean size under a limit of 16 GiB |
| Searches a query, by Zipf's law | Organization `k` of 40,000 has 540/k GB and sends 0.09/k of the queries | 6.6 in the 45 split organizations, and 0.6 of 1.3 ms in the others: 21 ms, or 1,270 cores |
| Routers, network and writes | 2.3 cores on each of 100 machines | 230 cores. More calls for each query are in the cost of a search. |
| Machines | The measured ones had 4.6 busy cores, and needed the rest for a build | 1,500 / 4.6 = 330. With small organizations, 230 + 60,000 × 1.2 ms is 300 cores, and paging adds an assumed 30. |
| Reads with small organizations | [33 to 61 a query, and up to 100](dense-profile.md#a-later-measurement) | Times 600 queries a second on a machine |
| The disk to provide | 6,000 reads and 100 MB a second were not quite enough for 25 queries a second | Times 24. A cgroup's limit is burstier than a disk. |
| Reads if large organizations page | About 4.5 for each segment, from an estimated 10 segments a query in that run | The mean query's organization has 80 GB, or 210 segments of 128 MiB: 950 reads. Skewed terms would hit the cache more often. |
| Reads with resident indexes | At most one text for each of 10 hits | 182 queries a second on a machine |
| Bulk load | 338 GB in 202 and 251 s; a third run had not ended after 440 | More machines shorten only the first minute, since [the largest organizations end last](load-rounds.md#where-a-load-at-full-size-spends-its-bytes). |
| Rebuild | 5.4 MB/s a core at the full load | 800 and 2,640 cores. With 32 GiB the texts come from the disk, at about 20 MB/s. |
