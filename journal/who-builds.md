# Who builds a generation

## Problem

At the baseline every replica indexed everything for itself, so a rebuild cost three times the
indexing loop. On real text with no traffic that was 12.0 and 12.2 MB per CPU-second.

## Options

| Option | Verdict |
| --- | --- |
| Every replica for itself | Simple, and the fallback. Three times the CPU. |
| The leader builds and followers copy | Not built. A node that leads large partitions, or a slow one, sets the finish time. |
| Fixed thirds of each partition | Not built. The same problem with a slow or dead node, and stealing from the far end duplicates every unit in flight where two replicas meet. |
| **Units claimed from the leader, built once, pulled by the others** | Chosen. |

All replicas plan the same units, because they take their catalog views at the same log record. A
worker asks the leader who builds a unit; the first to ask does, and the others pull the file. A fast
node simply claims more. A node takes its next unit from the partition with the most work left, so all
partitions end together.

The whole mechanism is an accelerator. A copied file is attached like one found on disk, the catalog
decides which of its documents count, and each organization's first round indexes whatever is missing.
A lost claim table, a dead builder, a damaged copy or a different plan costs time only, so none of it
needs consensus. A new replica uses the same stream to copy a generation that is already serving.

## Measurements

One 8-vCPU virtual machine: 3 nodes on 7 cores, 670 MB, under the live load of 7 cores. One cluster
built the same scheme repeatedly, with the options alternating. "Build CPU" subtracts the nodes' use
between builds.

| Option | Seconds | Build CPU-seconds | Query p99 (17.7 ms without a build) |
| --- | --- | --- | --- |
| Built once and copied | 12.6, 7.3, 7.1 | 27, 18, 20 | 57, 36, 37 ms |
| Every replica, in idle-priority workers | 12.1, 14.6, 74 | 39, 40, 79 | 18, 20, 545 ms |
| Every replica, in the node on half of its cores (the baseline's way) | 11.2, 10.4, 41 | 28, 24, 22 | 56, 34, 555 ms |

The third runs of the last two rows coincided with the host taking most of the machine's CPU. Sharing
halves the CPU, not thirds it: the copy, the writes and attaching remain on every replica. The row
that copies nothing had almost no effect on queries, which showed that the copy, not the indexing, was
what searchers noticed; see [build-priority.md](build-priority.md).

With one of six nodes killed halfway (1 GB, 7 cores, live load), the rebuild took 20.4, 21.0 and 25.1 s,
against 26.4, 26.8 and 27.0 s with none killed. It is *faster* because the nodes share one machine, and
the dead one stops using it. No request failed.

## Unit size

| Text per unit | Segments of a 400 MB organization | OR | AND | Phrase (queries per CPU-second, three runs) |
| --- | --- | --- | --- | --- |
| 8 MiB | 49 | 1,973–2,200 | 1,955–2,137 | 380–442 |
| 16 MiB | 25 | 2,037–2,395 | 2,217–2,613 | 354–381 |
| 32 MiB | 13 | 2,358–2,561 | 2,320–2,391 | 374–444 |
| 128 MiB | 4 | 1,835–2,061 | 2,399–2,923 | 352–380 |

(`BenchmarkSegmentSize`, shared machine.) The expectation was that a build must be followed by merges.
It need not: from 25 segments down the differences are noise, since postings dominate. So large tiers
merge only at 48 segments, and a build's output is not rewritten. Units of 8 MiB built faster than
32 MiB in all five comparisons (for example 16.4 and 19.8 s against 22.3 and 39.1 s), through a
shorter tail and less memory to touch. 16 MiB is the compromise.

## Chunk postings

Postings are per document, and chunk frequencies are derived from positions. `BenchmarkChunkPostings`
measures the alternative by indexing each chunk as a document, which flatters it: it neither groups
chunks into documents nor matches terms across them. Real text, three runs, per CPU-second, shared machine:

| Postings | Build, MB | Size / text | OR | AND | Phrase |
| --- | --- | --- | --- | --- | --- |
| Per document | 57–61 | 0.405 | 11,859–13,675 | 14,685–15,531 | 5,461–5,884 |
| Per chunk | 49–52 | 0.483 | 6,835–7,811 | 11,983–12,473 | 3,751–4,653 |

Per document wins on every count, and only it fits the 0.45 size target with overlapping windows.
