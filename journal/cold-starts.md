# What was cold at full size?

## Problem

[On 100 machines](full-size-witnesses.md), the first 4 s of traffic after the load had a p99 of 0.7 to 1.0 s and 3,094 refusals. One window of 10 s decides a guard, so that voids a run.
The suspects were the handshakes of 10,000 links, the routers' guesses and limits, the index cache, and what searches derive.

## Cause

It was inside the nodes. Slots were three quarters of the slowest queries' time, and the network under a tenth. On the worst nodes a search took 15 ms for two seconds, and then 2, without one miss of the index cache.

An organization's first search started the build of its [grant lists](../docs/development/search.md). Until then a search has no masks, and with 300,000 documents it took 2.3 times the CPU time.
That saturated the node, and the build, like all long loops, slept while requests waited. So the searches prolonged their own slowness. A restart, a split and a new reader started the same way.

An organization with 16,384 documents in a partition now gets its lists as it grows or is loaded, and a first build never sleeps. They take about 8 bytes a document, which a searched organization has anyway.

| 1.2 million documents and 1,800 queries a second on 4 shared cores, one run each | Before | After |
| --- | --- | --- |
| The first 2 s: p50; p99, ms | 79; 509 | 5; 64 |
| Refusals | 23 | 0 |
| CPU-seconds in searches: the first 2 s; later ones | 3.9; 2.8 | 2.4; 2.6 |

Columns are still derived by the first searches, for 0.3 CPU-seconds in that run. Masks and chunk tables took about 0.1 each.

## What was not cold

| Observation | Finding |
| --- | --- |
| After the cutover, nodes used 3.52 cores, against 3.06 with the old generation. | They used 3.38 after the second cutover, 35 s later. So about 0.14 cores were cold, and the rest is the new generation's own cost. Its smaller chunks raised the paragraphs' scan from 10 to 15% of a node. |
| The p99 stayed high for 11 s after it. | It was 134 ms then, and 121 after the second cutover, against 86 with the old generation. |
| A spike of 244 ms, when two readers arrived and the status was read | It was on the replicas of a third partition. One of its voters lost 3.3 cores to its host in those 2 s, and the others got up to 45% more calls. That this caused it is an inference. |
| Several such spikes hit all replicas of one partition, about 20 s apart. | My guess was the rebuild of the grant lists, which all replicas start at the same record. It was wrong: with 750,000 documents and 420 writes a second, the searches' CPU time in each 250 ms showed neither those rebuilds nor the merges. Finishing a merge of 130 MB held the index's lock for under 10 ms. |

## Texts that are not in the page cache

In the next run at full size, the first 2 s were no slower than the next 20: a search took 3.3 ms, and then 3.7. The nodes were saturated, but they also read 15 MB/s from their disks, against 3 later, with 20 GB of free memory.
Those machines' kernels run DAMON, which can evict idle pages, and the cluster had just idled for 95 s. That this evicted the texts is an inference.

A search read its hits' texts one after another, in its slot, unless the *index* was paging. One node had all slots taken while 2.5 cores were idle for the disk.

A search now asks the kernel, with `RWF_NOWAIT`, which of its texts are missing. It reads those at once, and gives up its slot meanwhile. It asks for one page in 16, and for 256 pages after a miss, so a warm node pays almost nothing.
Ten uncached texts took 0.30 ms in place of 0.98 (`BenchmarkColdPage`, one run). The gain for a whole node was not measured.

The text collector's scans took 0.15 cores during a wave of moves. They now sleep while requests wait, unless an erasure or a full disk waits for them. Pebble's compactions, at 0.14 cores, already pause after delayed searches, and are unchanged.

## The first seconds at fd18165e

The p99 of the first five seconds was 1,869, 550, 458, 466 and 380 ms, and 150 to 600 later. So only the first second was cold. These findings come from the routers' logs of slow searches, and none has a fix yet.

| Time | Where the slow searches waited |
| --- | --- |
| The first 0.3 s | 50 to 150 ms until a node had the request, in all organizations. The cluster had idled for 170 s, and links close after 120, so handshakes are the inferred cause. Routers had no guesses, so split organizations took two rounds, and hedges added half as many calls again. |
| Until 2 s | In the slots and barriers of one partition of the largest organization, with six replicas, of which one lost 4 cores to its host. Another still spent 6 s a second in searches afterwards, so the backlog of the first 0.3 s drained slowly. |
| Later | On the three voters of one partition without readers, throughout the run |

The mean machine's 2.5 idle cores were elsewhere: those nodes had one or less. Nodes waited only 0.1 cores for their disks.
