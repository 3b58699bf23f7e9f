# Hot partitions

## Problem

[On 100 machines](full-size-witnesses.md) ranking took 1.4 cores of each machine, and split organizations caused four fifths of it. The target was half of that time, exactly, under the presets too, without a dearer build.

The cluster seemed much slower than `benchmarks/engine`. Little of that was the engine's:

| Suspect | Finding |
| --- | --- |
| The benchmark's defaults | **The cause.** It has 2 GB in segments of 128 MiB. A build leaves 64 segments of 32 to 80 MB, and a load leaves one for each 16 MiB. With 5 GB and 80 MiB it takes 0.7 to 1.0 ms, beside 1.6 ms on the cluster with texts and waits. |
| Merges that queries pay for | They hardly ran: a node wrote about 1 GB in two minutes of serving. A partition of 2 GB needs ten minutes of its queries (computed). |
| The copyset with slow searches | It held all four partitions of one organization, so each call was four searches. |
| Segments of live edits | 10% of short queries (one run) |
| Changed ACLs | 15% of short queries at 2% of the documents, against 0.3% (one run) |

## Decision

No format changed, and a build does what it did.

1. Long queries sum their frequent terms from derived [impact maps](../docs/development/search.md#impact-maps).
2. An [idle machine](../docs/development/search.md#idle-machines) consolidates large indexes into segments of 128 MiB, which are about 350 MB of text, and derives their maps.
3. A long query scans on up to three more cores while those are idle.
4. A user with a few readable documents reads only the dictionaries of their segments.

**A consolidated partition takes 0.6 to 0.75 of the time, and a new generation 0.8 to 0.95. The target is missed.**

## Results

Mean thread CPU µs of [`benchmarks/engine`](../benchmarks/engine/README.md) with `-org-documents 6000000 -queries 12000 -warm-up-queries 18000 -edits-per-query 0.25 -reassigned-share 0.003` (8,000 queries under `english`).
*Old* is 666c6573 and *new* is 260d114f. The four processes of a row took turns on one core of a busy Zen 5 guest, 40 queries at a time. Cells have three runs. Equal page sizes had equal hashes of hits.

| All queries | Segments, MiB of text | Old | With maps | And consolidated | And `-limit 5` |
| --- | --- | --- | --- | --- | --- |
| Benchmark scheme, 5 GB | 80; 320 | 710; 683; 737 | 642; 613; 652 | **533; 487; 534** | 466; 421; 467 |
| `simple`, 5 GB | 40; 400 | 596; 568; 574 | 562; 543; 540 | **370; 332; 335** | 304; 287; 298 |
| `english`, 2 GB | 32; 240 | 1,294; 1,641; 1,263 | 1,037; 1,341; 1,016 | **835; 1,060; 825** | 689; 867; 678 |
| Real text, 0.34 GB, `english`, one run | 32; 400 | 171 | 165 | 132 | |
| The same, `technical` | 32; 400 | 251 | 240 | 198 | |

| Paragraphs, median ms | Old | With maps | And consolidated | Maps over text | Derivation, CPU-s a GB |
| --- | --- | --- | --- | --- | --- |
| Benchmark scheme | 13.8 | 9.8 | 8.4 | 0.14 | 0.6 to 0.95 |
| `simple` | 8.8 | 7.1 | 4.2 | 0.06 | 0.5 to 0.7 |
| `english` | 27.3 | 14.0 | 11.3 | 0.25 | 1.0 to 1.9 |
| Real text: `english`; `technical` | 1.8; 2.3 | 1.4; 1.9 | 0.9; 1.5 | 0.12; 0.2 | 1.3 to 1.6 |

In one run with more load on the machine, the first row's paragraphs took 18.3 ms as old and 9.9 consolidated. These are single runs:

- Helpers lower a paragraph's elapsed time on 5 GB without maps from 18.6 to 13.1 ms, for 8% more CPU time, on four cores that other programs also used. They started after a thirty-second of the positions there, and now after a sixteenth. Idle cores were not measured.
- A consolidation takes 4 to 6.4 CPU-ns for each byte of text, on each replica. Writing the postings straight into the output took a fifth off that.
- With an index cache of 0.07 of the text, a query on 5 GB has 288 misses in place of 416. **The profile `dense` was not run,** so its target of 15 reads is open.
- Skipping the dictionaries of unreadable segments was not timed. The benchmark's organization has public articles, so none of its users reads few documents.

## On 100 machines

| Cores of the mean node | c0455cef | 7f70dbab: merges that queries make due | fd18165e: consolidation after the load |
| --- | --- | --- | --- |
| Ranking under `simple` | 1.38 | 1.79 to 1.90 | **0.88 to 0.95** |
| Of that: finding terms and planning; scans of chunks | 0.23; 0.34 | 0.37; 0.48 | 0.12; 0.23 |
| Workers while serving | 0.2 | 0.35 | 0.06 to 0.11 |

Each is one run. **The protocol, the page sizes and the partitions changed between them too,** so the gain is not the engine's alone.

**My first policy failed.** It let a lookup pay for sixteen times as many bytes of a large merge (47a48fae). On one node with idle cores, 2 GB were merged in 12 s. On the cluster the busiest nodes had no idle cycles.
Their merges starved while they held the only slot and kept their segments from getting maps, and the other nodes paid for merges that gained little. So the work now happens where a machine is idle, without waiting for queries.

In the last run, consolidations during moves left 1.7 GB of replaced files on a disk that was almost full, because a copy keeps its files. They now wait for copies and for free space. That has not run on the cluster.

## What failed, or was not built

| Option | Outcome |
| --- | --- |
| One dictionary for a partition | Not built. Finding terms was 8 to 10% of ranking, and it leaves the headers, plans and steps of each segment. Larger segments lower all of those. |
| Larger pieces in the build | Not built. A unit of 256 MiB takes 3 s of a core and 0.5 GB of fresh memory (estimates), and delays the first copies. It is the only option here that would make a new generation cheaper at once. |
| Pieces cut by audience | Not built. An agent would still read half of them, and each document with a changed ACL brings one back. |
| Lists of pairs of frequent terms | Not built. Phrases and identifiers take a quarter of the short queries' time. The 311 most frequent terms cause 58% of that, but their pairs are 45% of all positions: about 0.15 of the text for a twelfth of all time (estimates). |
| Maps for terms in 1/64 to 1/2 of the chunks; 1/32 to 1/2; **1/32 to 1/3**; 1/20 to 1/2 | 9.5; 9.8; 9.9; 10.5 ms, for 1.15; 0.84; 0.75; 0.70 GB |
| My estimate of 2.3 ms for a paragraph on 2 GB | It is about 3.3 (extrapolated from 5 GB). The terms without maps still have 241,000 positions on 5 GB, and locating them reads all 12 MB of the readable chunk table. |
| Other gaps between runs, smaller windows, no or earlier prefetching of the table, no early list of a filter's candidates | Within 8%, and none better under both schemes |
| Searching large segments first, smaller batches of champions, other limits for rare phrases | Within 2%, with the variants alternating query by query in one process |
| Counting decoded positions to make maps due | Under `simple` they never were, since its terms with levels are not decoded. |

## What stands in the way

Short queries are now 70% of the time, and their profile is flat: phrases 26%, the evaluator 12%, the catalog's decisions 9%, probes 9%, plans 7%. The true threshold from the start saves a fifth.
A filter doubles a query's time, two fifths of that through the catalog's decisions and the rest through its lower threshold. Bitmaps of conditions might save a twelfth (an estimate).

- A cluster that is never idle keeps a build's segments, until queries have paid for their merges as before.
- A consolidated segment is rewritten at a third of dead documents, at idle priority and one at a time. No run was long enough to show that under the full load.
- The maps of a new generation cost its busy nodes about 0.8 CPU-s a GB after their scans, and repay that after about 1,000 paragraphs.
