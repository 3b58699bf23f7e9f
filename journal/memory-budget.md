# How should a node divide its memory?

## Problem

With 960 MiB for 5 GB of text on each of three nodes, a build on version 0.1.0 got every node OOM-killed. With more memory it evicted the serving index from the page cache.
[The block cache](block-cache.md) is anonymous memory, which the kernel cannot reclaim, so the node must now decide its size.

## Options

| Option | Verdict |
| --- | --- |
| A fixed share of the limit | Not built. The catalog's size varies, and nodes can share a machine. |
| Follow the available memory with one threshold | Not built. Every worker that starts would evict the index, and so would every cycle of the heap. |
| **Two thresholds:** grow above a reserve plus the workers' share, and shrink below the reserve | Chosen. It needs no accounting of workers. The share decides their number, their segments' size and the largest merge. |

Builds pause under 48 MiB. The heap's growth between collections is at most a sixteenth of the limit. [Sizing](../docs/sizing.md#the-index-cache) has the values.

## Results

Three nodes with 960 MiB and two threads each shared one virtual disk, with 750,000 documents (5 GB) and the live load of 3 cores. These are the steps of `benchmarks/small_memory.py`.
Other work shared the machine and its disk, and the old version was not run beside it.

| Run | Cores that the host took | OOM kills | Query p99 of 2 s intervals |
| --- | --- | --- | --- |
| 1: load, rolling restart, half a build | Not recorded | 0 | 43 ms before the restarts, and 0.5 to 6.8 s in the build, which still read each text with one operation |
| 2: rolling restart, build, cutover | 0.6 | 0 | 17 to 66 ms before. 33 to 254 ms in the restarts, with 4 of 14 over 150 ms and nothing refused. 33 to 1,260 ms in the build of 43 s, with 13 of 21 over. 102 to 689 ms in the 15 s after it. |
| 3: three quarters of a build | 10 to 14 | 0 | 0.4 to 5 s, before the build too. It says nothing about latency. |

**No node was killed, but the aim of no slow second was missed.** The histories of these three runs were not checked.
A smaller run, with 512 MiB for 120,000 documents and `--traffic helpdesk` on saturated cores, was checked: no violation and no kill.

Run 2 showed two causes. The build wrote up to 550 MB/s, because the disk budget listened only to the log's syncs. And the first large merge ran in a worker that still held its
builder, which took 373 MiB and pushed the cache from 320 MiB to its minimum of 60 at the cutover. Waits for index blocks now lower the disk budget too, and such a merge frees the builder first.
**The gain of these two changes is unmeasured,** since only run 3 has them.

What remains is a cold cache. A search costs about 30 disk reads when warm and about twice that after a failover or a cutover, and a pasted paragraph reads a block for each term and segment.
A build also still costs the cache about 100 MiB, which the second generation's heap takes. Replaying recent queries on a generation before its cutover, and on a replica before a planned stop, was not built.

### The disk's queue

Two more runs of that size, on a shared machine, had no kill and still missed the aim. The one disk of all three nodes does about 25,000 reads a second, and the searches alone need 12,000 to 26,000.

| Run | Before | Rolling restart | Build |
| --- | --- | --- | --- |
| 4, not checked | p99 of 29 to 66 ms | 1 of 15 intervals of 2 s slow | 219 s, and 1,488 refusals. The disk wrote 1,146 MB/s at first, and a read took 2 to 12 ms in most of the first 15 s, against 0.2 before. |
| 5: a paging node's budget starts low, and a worker queues 8 reads in place of 4,096. Traffic started right after the load, with half as much index cache. | 4 of 5 seconds slow | 45 of 53 | 30 of the first 41. A read took 0.2 to 0.4 ms. |
| The code of run 5, with 600 MiB for 1 GB | 0 of 5 | 0 of 24 | 5 of 43 |

The reads have no single cause. In 2 s of run 4's gate, 15% were dictionary blocks, 41% the starts of postings, 15% positions and 7% texts. They grow with an organization's segments, and a build halves the cache,
since a worker takes up to 208 MiB. Fewer segments for large organizations, and smaller workers, are the next steps.

## Huge pages for the heap

Two clusters ran `bench costs` at the same time on the same cores, with 60,000 documents. One advised and collapsed its heaps every 2 s.

| Seed | Query, µs: without; with | Edit, µs: without; with |
| --- | --- | --- |
| 511 | 2,902; 2,780 | 6,182; 5,586 |
| 512 | 2,776; 3,013 | 6,815; 5,716 |
| 513 | 2,927; 2,829 | 6,393; 5,526 |

Edits gained 10 to 16%, and queries nothing certain. The first version collapsed each new part of the heap once. On a quiet machine, the p99 of searches on one core, seconds after a load,
then rose from 6-27 ms to 67-186 ms, between two commits that differ in much else. Collapsing blocks page faults, and took 6.5% of one profile, so it is the suspect. A node now only advises, and leaves the
copying to the kernel's thread. Three pairs of runs on a saturated machine could not tell the two apart: 172, 1,134 and 157 ms with collapsing, and 343, 242 and 105 without. The gain of advice alone is unmeasured. Routers do neither.

## One budget for background checks

Segments, tables and texts were each read at 8 MiB/s, and tables with one system call for each block: 0.17 cores for three nodes. They now share 8 MiB/s, and tables and segments are
read in steps of 1 MiB. So a pass takes up to three times as long. The CPU time saved was not measured by itself.
