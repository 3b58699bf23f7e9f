# What does a build cost a machine, and what makes its tail?

## Problem

In [the third run at full size](full-size-witnesses.md), a build added about 85 core-seconds to each machine, for 3.4 GB of text and 4.1 GB of files: 48 in workers, 22 in the node, and 13 in the network's tunnel.
The aim was 55. **It is missed: the changes below remove an estimated 8, most of them by moving work before the build.** They also remove two causes of a tail of 10 to 16 s.

The node's part has the priority of requests. These are the profiles of all nodes 5 s into that run's last build, and 20 s into the build of the next run, each scaled to 4.1 GB by the growth of the new files. The second run had the three changes.

| Work of the node, core-seconds | Before | After | Change |
| --- | --- | --- | --- |
| First touches of the index cache | 6.0 | 2.0 | [A reserve of pages](#first-touches) |
| Finding the documents of new segments in the catalog | 2.4 | 1.3 | Batches of 64, whose cache misses overlap: 338 ns a document against 1,431 in `BenchmarkFindDocuments` |
| Listing a unit's texts | 0.7 | 0.5 | A prefetch, but fewer units were built locally. |
| Receiving, decrypting and writing to the page cache | 3.8 | 4.6 | |
| Sending | 3.5 | 3.7 | |
| Syncing, and dropping the page cache | 1.0 | 1.1 | |
| Reading, verifying and copying into the index cache | 0.9 | 1.0 | |

The second run's machines were saturated, which raised the other rows. The gate's first summary and the tables of statistics took about 2 each in addition.

## First touches

The host backs a page at its first write, and takes back pages that the guest has freed. That cost 1.5 to 2 ns a byte.
A node now touches the memory of its next build beforehand, at 64 MiB/s, and marks it with `MADV_FREE`. It frees one huge page just before the index cache takes one, and Linux hands out the page that was freed last.
A new worker gets 256 MiB in the same way. A dropped generation is freed at the same rate, so the reserve takes over its pages.

| `BenchmarkPreloadIntoNewMemory`, three runs | ns a byte |
| --- | --- |
| Without the reserve, as the machine's recently freed memory ran out | 0.18; 0.47; 1.23 |
| With it | 0.15; 0.14; 0.18 |

**For a node's first build this moves work, and saves none.** On 100 machines the reserve had 6.1 GB when the build was created, for an estimated 9 to 12 core-seconds during the load and the serving before it. A rebuild rate does not include those.
Resident memory grows by as much, though the kernel counts it as available. On a machine whose memory the host always backs, the reserve gains nothing.

| Option | Why not |
| --- | --- |
| Move the pages into the file's range with `mremap` | It saves their clearing, 0.1 ns. But pages that were marked free count as available until the kernel scans them, so the cache's limit would be too high. |
| One arena for all files | A released file could no longer fault its late readers. |
| Hold the pages in the page cache of a sparse file, outside resident memory | Only some filesystems use huge pages there. |
| Load only what the replica is asked for | A switch would start cold. |

The first version also prepared small indexes, and counted each hard link after a split. Two checks of resident memory failed, so it now starts at 256 MiB and is bounded by the cached bytes.
On 100 machines it took up to 0.06 cores of nodes that requests had saturated, so it now waits for a fifth of the cores to be free.

## The tail

| Build | Tail | Cause in the logs | Change |
| --- | --- | --- | --- |
| Two at half of the load | 14 and 16 s | One node of a copyset built or delegated 62 to 73% of its text. It then sent for up to 13 s after its last unit, at about 195 MB/s, while the links of the other two carried 10. Those never reached the unclaimed units, since their copies were all waiting for that sender. | A node claims and delegates nothing while more than half of a receiver's 27 copies wait for it, and no receiver has them. |
| One at the full load | 4.7 s between the last needed scan and the quorum | Inferred: all tables of statistics were built after the scans. | The leader builds a table once the organization's units are attached. Large organizations come first. |
| The next run at the full load | 10 s | Each replica indexed its own 20 to 36 MB of edits after its last unit, for 4 to 11 s on 0.3 free cores. No other node can help with that. | The first catch-up pass starts once every unit has a builder, and omits the documents of unfinished units. |

I had blamed readers for the first tail, and a slow disk. They only made two nodes of a copyset busy.

Six nodes on four shared cores rebuilt 1.3 GB with each sender limited to 20 MB/s. In the uneven case, one node of a copyset had a core, and the other two a third of one. A switch in a patched binary alternated the rule on one cluster.

| Seconds until `ready` | Without the rule for senders | With it |
| --- | --- | --- |
| Uneven | 18.0; 15.8; 16.7 | 12.2; 12.5; 13.1 |
| Even | 7.4; 8.6 | 7.4; 9.2 |
| Even, and a limit of 390 MB/s | 4.8; 3.9; 4.5 | 3.9; 4.7; 5.4 |

Three nodes on three cores, under the load of five, went from their last unit to `ready` in 0.63, 0.65 and 0.28 s before the other two changes, and in 0.14, 0.46 and 0.21 s with them. Those were not timed apart.

## Why workers take twice their time on the cluster

They took 11.6 ns a byte at half of the load, against 5.6 to 6.2 for a new worker on the development machine. No text was indexed twice to speak of: 1.01 to 1.06 times, and 0.6 to 2.2% in catch-up passes.

| Cause | Factor | Evidence |
| --- | --- | --- |
| An older processor, with a busy second thread | About 1.25 | zstd took about 2.0 ns a byte in one profile of the cluster, and 1.65 on the busy development machine. |
| Sharing a core with requests | 1.15 to 1.2 | The development machine took 7.1 ns under the live load. On another, a tenth of the workers' samples were at the return from an interrupt, which I take for the cost of the requests that preempt them. |
| First touches of 8 times 200 MB | 1.1 | Computed. The reserve now covers them. |
| Stolen time | 1.05 | The machines' mean |

So it is no single defect. Idle workers now stay until the scan ends, since their number follows the free cores and each new one starts cold; that was not measured.

## What does not pay

| Option | Measurement |
| --- | --- |
| One vocabulary for a node's workers | Its bound is one worker with an unlimited cache. That took 3.92 times its time in zstd for 1.7 GB, against 3.95 with today's limit and 4.1 to 4.2 for 430 MB. So it would save under 7%. |
| Larger units | 6.1, 6.2, 6.4 and 6.9 ns a byte for 16, 32, 64 and 128 MiB, and an index of 0.347 to 0.335 of the text |
| Receiving into the index cache, and writing from there with `O_DIRECT` | The page cache cost only 0.55 ns a byte, because synced files are dropped and their pages reused. `O_DIRECT` [takes 0.26](faster-rebuild.md), so both would save about 2 core-seconds. A file that is in use before it is written would also have to survive splits, stops and the scrubber. |
| `TCP_CORK` on downloads | On loopback with packets of 60 KB, a chunk of 128 KiB took 3.2 packets in place of 4.0 to 4.4: about 1 core-second of the tunnel. But it holds back up to a quarter of a bounded send buffer, which limits senders. Untried on a real network. |
| A smaller index | Of 0.342, positions are 0.269, against a bound of 0.245 for independent lists. Levels are 0.024, term headers 0.020, the dictionary 0.012, and champions 0.007. |

## On one machine

    genswitch bench rebuild --profile standard --warm-up 15s --serve 500ms --seed 11

666c6573 alternated with 881e04ba, which has the reserve, the batches and the early tables, on an idle AMD EPYC guest without AVX-512. `perf record` ran during each build.

| | 666c6573 | 881e04ba |
| --- | --- | --- |
| MB/s per core | 24.0; 31.3; 30.0 | 26.5; 33.5; 32.2 |
| CPU-seconds of nodes and workers | 354; 269; 272 | 317; 261; 264 |

**The target of 45 is missed.** Only the first pair met memory that the host had yet to back. Workers took 14 ns a byte there, and serving 6 of the 24 cores, which by themselves allow 53.
On the development machine, three nodes on three cores made 64 MB/s per core for 1.1 GB in one run, with workers at 7.1 ns. So the figure depends on the processor more than on any change here.
