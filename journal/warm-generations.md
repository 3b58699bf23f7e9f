# How does a switch find its generation warm?

The repetition of searches is deleted, with [the lists that it derived](long-queries.md). Routers still repeat a few queries on ready generations.

## Problem

Searches make an index faster: they load its blocks on a paging node, and derive its chunk lists. A new generation has had no searches.
On 100 machines, the nodes' search time was 30% higher in the 12 s after a cutover than after the rollback that followed: 1.94 against 1.49 s a second.

## Options

| Option | Outcome |
| --- | --- |
| Build the structures of busy organizations with the generation, once for all replicas | Planned for extended segments, which searches no longer use. Chunk lists cost about 1 CPU-second a GB, and are in no file. |
| Replay recent searches just before a switch | Not built. It delays the cutover, and a rollback cannot wait. |
| Copy the list of cached terms from the active generation | Not built. Another analyzer has other terms. |
| **Repeat a sample of searches on every other generation, from its first segment on** | Chosen. It knows nothing of the structures that it warms. |

A node repeats one search for each 400 ms that its searches have run, so expensive ones are chosen most often. It uses only an idle slot, and at most a fifth of a core.

## Measurements

One node with 670 MB of one organization and 375 queries a second, on two shared cores. The cutover followed the build by 30 to 40 s.

| | Without | With |
| --- | --- | --- |
| One pair, a sample each 100 ms: chunk lists derived in the first 3 s after the cutover | 40 MB | 6 MB |
| Its mean search, µs: before; in those 3 s | 1,280; 1,966 | 1,231; 1,496 |
| Three pairs, a sample each 400 ms: in those 3 s | 1,319; 1,390; 1,395 | 1,455; 1,438; 1,250 |

**The last row shows no gain.** In those runs both variants had derived the lists before the cutover, probably through the benchmark's queries that name a ready generation.
The interval is 400 ms because 100 would cost an estimated tenth of the search time for as long as two generations exist.

It has not run on a paging node or on many machines. A build of 30 s gives a busy node about 150 samples, so a cutover right after it may still be partly cold.
