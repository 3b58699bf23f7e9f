# Where a rebuild's time goes

## Problem

The targets are 60 MB per CPU-second without traffic, and 25 MB/s for each core under the live load. A throwaway indexer with a simple
tokenizer reached 123 MB per CPU-second, decompression included, so they looked reachable. Neither is met. This entry records what
stands between that loop and the cluster. [Benchmarks](../docs/development/benchmarks.md) has the current figures.

## From the loop to the cluster

| Stage | MB per CPU-second | What it adds |
| --- | --- | --- |
| The throwaway loop | 123 | |
| A worker alone, shared machine | 45 to 80 | Unicode word boundaries, identifier splitting, folding, bigrams, chunks, a dictionary for each organization, and the file. Analysis is 53% of it, zstd 15%, inversion and encoding the rest. |
| A cluster without traffic, real text | 19 to 33, depending on the host's other load | Reading and piping texts, two copies through TLS, three syncs and checksums, attaching, and the gate. For 674 MB, workers used 14 s and nodes 6.6 s. |
| `standard` under load, idle 32-core machine | about 35 in the workers | Workers got only 6.8 of the 24 cores. |

The last row decides the rate. With no build running, the live load alone took 12.5 of the 24 cores: 4.0 in searches, 4.5 in system
calls and 1.2 in the scheduler. The target assumed about 300 µs for a query, which would be half a core. Inter-processor interrupts and
first touches of a page are expensive in these virtual machines, and most requests cross three processes in single messages.
The disk was not the limit: the build wrote about 320 MB/s, and the disk takes 1.6 GB/s.

So the rate is bounded by the idle cores times the cluster's efficiency: (24 − 12.5) × 32 / 24, or at best 15 MB/s for each core, before
the gate and the tail of the build. Reaching 25 needs a cheaper [request path](request-path.md) *and* a cheaper build; either alone is not enough.

| Commit | Change | `standard`, raw MB/s per core on an idle machine |
| --- | --- | --- |
| d5da79a | [Units built once and copied](who-builds.md), in [idle-priority workers](build-priority.md) | 6.36 (66 s) |
| 8f99b02 | The cheaper gate, request path and analysis | 8.88 (47.5 s), with a guard broken in the gate |
| 3d2641d | [A gate that leaves cores to requests](build-priority.md#the-gate) | 9.63 and 12.57 with every guard kept; 3.91 on a contended host |
| 4c853a1 | [Impacts](impacts.md), [cheaper messages](messaging.md) and a cheaper gate | 17.7, 16.0 and 19.2; only the second kept every guard |

## Stalls of writes

**Unsolved.** Since the build takes 22 to 26 s, writes stall in it. Revocation p99 is 0.7 to 1.8 s where it was 25 ms, and up to 1.5% of the requests are refused. Query p99 stays
under 75 ms. All runs are `standard` on 32-core machines, and none had a violation.

| Machine | Commit | Create to cutover, s | Revocation p99, ms |
| --- | --- | --- | --- |
| A, with a warm-up of 15 s | 035a5e5 | 24 | 34 |
| B | 4c853a1 | 24; 26; 22 | 1,395; 704; 1,319 |
| C | 67d60c0 | 43 on a contended host; 24; 25 | 70; 1,182; 1,462 |
| C, alternating with the row above | The same without the log's padding | 26; 25; 26 | 1,157; 1,787; 1,829 |
| D, 1.2 million documents | 0860936's server | 29 | 63 |

I first blamed the padding of the log, the only change to the write path between the first two rows. The fourth row rules it out. The contended run had no stall, but broke the
query guard with 167 ms.

The stalls appear only when the build writes about 550 MB/s or more, so the likely cause is that the disk, or its host's cache, then delays the log's fsyncs. The pacer cannot prevent that:
it needs 100 finished waits for a verdict, and a stalled request reports only afterward. This is not confirmed. My probe of fsync latency waited for a line that the benchmark does not print, and so ran after each job.
The next steps are to record the log's fsync times during a build, and to let the pacer see an fsync that is still running.

## Changes to the worker

Shared machine, MB per CPU-second of one worker, alternating runs.

| Change | Text | Before | After |
| --- | --- | --- | --- |
| The token in progress is a small value that stays in registers | CJK | 15 to 18 | 23 to 28 |
| Huge pages for the analysis cache and the inversion buffers | Prose | 44 to 48 | 50 to 55 |
| Runs of Han and hiragana skip the general segmenter | CJK | Not measured alone | |

Huge pages had shown no gain in the throwaway loop. The difference is probably the larger cache and the cost of a page fault here.

## Text that the system was not tuned for

8-vCPU virtual machines, 3 nodes on 7 cores, no traffic, commit 5de1c50, three alternating runs, no violation.

    genswitch bench rebuild --profile standard --cores 7 --nodes 3 --no-traffic --documents N [--text cjk|logs] [--mean-bytes N] [--organizations N]

The table is in [the figures of 0.1.0](figures-0.1.0.md#other-texts). Two rows are below or near half of prose:

- **200-byte documents** are bound by the document, at about 40 µs for each over three replicas: the store's read, the catalog, the
  segment's table and the gate. 31 MB per CPU-second would need 8 µs, and the gate alone takes 1.6 µs on each replica.
- **40,000 organizations** have a dictionary each, so a term is encoded once for every organization that uses it, and each organization
  has a first indexing round on every replica. This explanation was not confirmed by a profile.

CJK text yields a bigram for each 3-byte character, where prose has a token for about 6 bytes, and its index is 0.87 of the text.

## With little memory

A memory cgroup held all processes to their anonymous memory, a sixth of the data on disk, and 300 MB.

| Attempt | Result |
| --- | --- |
| The kernel's readahead, 8 MiB on these disks | Collapse: 84% of the requests were refused. |
| `MADV_RANDOM` on segments ([measured alone](query-engine.md#reading-segments)) | A query takes about 60 faults of 4 KiB, one after another: 12,000 to 30,000 reads a second at 225 queries a second. Machines with fast disks refused almost nothing before the build; one with a slow disk refused 20 to 55%. |
| `FADV_RANDOM` on the text files | No gain. Reverted. |

The workers' 0.8 GB comes out of the same cap, so a build halves the page cache and doubles the reads. The rebuild takes 2.7 times as long as without
a cap, and is bound by the disk's latency. The faults are serial because a query looks up each term in each segment in turn. Asking for all of those pages at once with
`MADV_WILLNEED` is the obvious next step. [It was built later](cold-reads.md), and was not enough by itself.
