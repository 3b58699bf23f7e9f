# Fifty million documents in the generator, the checker and the cluster

## The problem

The workload kept a map entry and a counter for every document, the history had a record for every loaded document, and the checker
two registers. Checking 1.5 million documents took 1.25 GB, so 50 million would have needed about 40 GB (an extrapolation). One process also
had to send all traffic, and `large` needs 88,000 requests a second.

## Untouched documents have no state

A loaded document's text, attributes and ACL are functions of the seed and its number. So one `load` record lists the ranges that a bulk
request applied, and the checker builds a document's registers when an answer shows it. Any other reply still has its own record. No rule
changed: a test runs eleven violations against both forms of the same history. The workload parses an ID in place of looking it up.

The check needs each hit's title hash, so the corpus gained `GetTitle`. A body is generated only for a GET or the feed.

`go test ./internal/testing/history -bench Check -benchtime 1x` (5 minutes of 1,800 queries and 850 edits a second; 8-core virtual machine):

| Documents | Check | File | Peak heap, with the writing of the file |
| --- | --- | --- | --- |
| 1.5 million | 8.5 s | 127 MB | 532 MB |
| 50 million | 10.8 s | 126 MB | 993 MB |

Memberships still have a record each. The audit was always a sample above 50,000 documents; the report now says how large.

## Several generators

Each generator owns whole organizations, so its history is complete by itself, except for the administrative calls.

| Option | Verdict |
| --- | --- |
| Merge the histories by wall clock | Not built. Skew would produce false violations, and a tolerance would hide real ones. |
| Separate `load` and `traffic` commands, where followers poll the route | Not built. A follower would not know when a switch was acknowledged, which is what `no_earlier_route` checks. |
| The leader announces each call before it starts and after it ends | Chosen. The follower's interval contains the real one, on its own clock, and is wider by about a round trip at each end. |

The connection also replaces the barriers between steps and the copying of results. The cost is that the largest organization stays on
one generator, 12% of the work of `large`. The full rates have not been sent yet.

## What the first runs showed

- Reading the cluster's CPU time took 9 s with 324 processes, because it read the whole process table once for each. It now reads it once.
- A bulk load of short documents cost 80 to 100 µs of node CPU time for each replica. A quarter was Pebble's `Get` of a document that did
  not exist: it opens an iterator for each level, and ignores the last level's Bloom filters.

2 million documents, 3 nodes, 6 cores of a virtual machine; one run each, except the last row's two:

| Version | Load | Node CPU-seconds | Build under traffic | Text files, bytes a document |
| --- | --- | --- | --- | --- |
| Before | 96 s | 484 | 22.6 s | 129 |
| Load blocks of 1,000 documents in place of 128; bodies under 256 bytes not compressed | 79 s | 370 | 15.4 s | |
| And one iterator for the reads of a record | 68 and 70 s | 310 and 325 | 15.0 s | 143 |

The second row also has ten minutes of unrelated commits, and its larger blocks change the benchmark and not the system.

## Rehearsals

The measurements below kept the profile's one node and its live load for each core. *Shared* is 4 nodes, 50 routers and 3 million documents
on 4 cores of a machine whose other cores were busy. *Alone* is 6 nodes, 300 routers and 4 million documents on an 8-core virtual machine.
Each figure is one run. Other changes landed between the runs, and the same binary's p99 varied about twofold.

### Disk

Bytes for each replica of a document of 119 bytes, after the main job:

| | Pebble | Text files | Generation of the load | Rebuilt generation |
| --- | --- | --- | --- | --- |
| A file is rewritten below half live | 157 | 144 | 185 | 139 |
| **At most one dead byte for ten live ones** | 157 | 144 | 162 | 139 |
| Segments with impacts, and the old rule | 156 | 144 | 200 | 164 |
| Segments with impacts, and the new rule | 156 | 144 | 184 | 162 |

Merged segments stay dead in their files, and those were half of the first generation's excess. The new rule also took that generation from
0.56 to 0.51 of the text on prose, in three alternating runs with no visible change in the load's time. The impacts then added more than
it had saved, so the total did not fall. I did not try zstd in Pebble: without cgo it creates a decoder for every block. Blocks of
16 KiB saved 2%.

### Bulk load

It costs 52 to 70 µs of node CPU time for each replica: compactions and flushes 31%, apply 30% (the lookup of the absent document 8, the
catalog 7, the memtable 6), indexing and merges 11%. **I found no cheap gain.** In `BenchmarkStore` with 5 million short documents in shuffled
blocks, a load took 34.5 µs, 31.2 with `L0CompactionThreshold` 12, and 30.3 with 8 and memtables of 32 MiB. In the cluster, 12 and 32 MiB gave
645 CPU-seconds, against 620 to 754 for six runs without. More files in level 0 also cost every read, so I kept the settings.

### Query latency

| Cause | Evidence | Change |
| --- | --- | --- |
| Units were taken for starved. The timeout assumed 8 MB/s on a whole core, but two workers share what a core has left. | Workers at normal priority throughout the build | A worker that gets 4% of a core is not starved |
| The pacer's floor was above the build's rate | 44,000 documents a second for each node, against 10,000 | A document is charged 1 KiB besides its text |
| Every status request locked every organization during a scan | 8% of a node's CPU time | The backlog of a scan is a constant |
| All partitions planned their units at once | From the code: 17 busy goroutines on two processors | They queue in the background pool |
| The gate, the plan, the attaching of files and the grant lists run at the priority of requests | The median rose from 6 to 40 ms in a gate | `pacer.Yielder`, and half of the processors for grant lists |

| Query p99 in ms, *alone*, on the same base commit | First 10 s of the build | Whole build | Gates | Build, seconds |
| --- | --- | --- | --- | --- |
| None of the changes | 433 | 294 | 99, 55 | 39.8 |
| All but the `Yielder` (and the Pebble settings above) | 538 | 178 | 109, 80 | 34.9 |
| All, and the `Yielder` in the feeding of workers too | 77 | 60 | 27, 56 | 24.6 |
| **All**, two runs on a later commit | 133; 88 | 77; 62 | 53, 45; 39, 65 | 26.9; 27.6 |

I did not measure the first four changes one by one. The largest gain may not be among them: with all but the pacer's change, the build's p99 was still
741 ms, and it fell to 54 ms when that change and the [framed links](messaging.md) arrived together.

The `Yielder` reads its thread's run queue delay from `/proc/thread-self/schedstat`, and sleeps twice as long. A thread at a lower priority would
hold one of the Go scheduler's processors while it waits, and the pacer needs seconds for its verdicts. The price is a longer gate when the cores are busy:
3.5 to 7.7 s against 3.6 to 4.7 here.

Wrong guesses and failures:

- **TLS handshakes of 300 routers.** With as many connections for each core as the full profile, the warm-up's p99 was 13 to 31 ms.
- **Yielding while texts are fed to a worker.** It made a build of prose 3% slower alone and 33 to 70% slower on shared cores (three alternating runs each;
  without it 10.7, 8.4 and 7.7 s against 11.5, 8.5 and 6.7). For short documents only, it gave 68 ms in the first window alone, and 202 against 131 shared. I removed it.
- **The first 10 s of a build** are still the worst. Each worker then touches about 200 MB of new memory, which a virtual machine may have
  to fetch from its host. I did not confirm that.

### Memory

The garbage collector doubled a heap that is mostly the catalog. Its target now falls from 100% to 30% as the live heap passes 128 MiB a core. At the
rehearsals' 350 MB that changed nothing measurable: a node's peak of 1.1 to 1.5 GB includes two workers.

## Results

**At 50 million documents the main job ends with no violation, but the cluster is overloaded, and every latency guard of the live traffic breaks.**
The rehearsals did not predict that.

`genswitch bench rebuild --profile wide` on a virtual machine with 32 AMD EPYC cores and 128 GiB: 40,000 organizations, 24 nodes and 300 routers on
24 cores, 1,800 queries, 750 edits and 90 permission changes a second. One run each. The 50-million run is commit 071c85e with seed 833148667, and took 27 minutes.
The other is from before the changes under [Rehearsals](#rehearsals), with `--documents 20000000 --restart` on an otherwise idle machine.

| | 20 million | 50 million |
| --- | --- | --- |
| Violations; checks | 0; 11.9 million | 0; 37.2 million |
| Documents that the audit read back | 163,170 | 250,174 |
| Load | 282 s, with 6 splits | 835 s, with about 50 splits and 150 moves; 154 partitions |
| Build | 83 s | 374 s |
| Gate and cutover, first and second | 19 and 18 s | 71 and 149 s |
| Rollback | 70 ms | 59 ms |
| Then until all 300 routers had answered on the new route, for the three switches | 110, 69 and 102 ms | 117, 72 and 305 ms |
| Stale, refused or failed (limit: 0.1%) | 0.008% | **1.9%** |
| Query p99 in the worst window (limit: 150 ms) | **1.6 s** | **30 s** |
| Query p99 in the warm-up; the build; the two gates | 0.9; 0.8; 0.5 and 0.6 s | 22.5; 5.1; 2.0 and 2.9 s |
| Query p99 after each of the three switches | 46 ms after the first | 279, 108 and 195 ms |
| Longest time until a probe saw an edit (limit: 5 s) | | **27 s** |
| Revocation p99, worse of the build and the whole run (limit: 1 s) | 353 ms | **1.9 s** |
| Revocation p99 in the load | | 199 ms |
| Heap of `catalog` and `search`, for each document replica (target: 100) | 101 bytes | **104 bytes** (81 and 23) |
| All heap, with caches and buffers | 150 bytes | 129 bytes |
| Disk for each document replica: Pebble, texts, both generations | | 168, 160, 178 and 161 bytes |

The `visibility` rule held: no answer to a query that began 5 s after a write lacked it. The 27 s are probably probes that waited or were refused.

Conditions of the 50-million run:

- Its 110 GB did not fit the disk. The data directories of **9 of the 24 nodes were on tmpfs** (42 GB), as symbolic links, so their syncs cost nothing.
- Processes took up to 62 GiB: 40 in the nodes, 17 in the routers. That left about 23 GiB of page cache for the other 68 GB. The machine had about 3,000 major
  faults a second after a switch, and 8,000 in the second gate.
- A compiler used two of the cluster's cores early in the build, and perhaps in the warm-up. Fault tests shared the load generator's cores for the first half of the load. I took
  CPU profiles for about 6 s, twice in the build and once after the rollback.

### Why it was slow

- **The live load alone took 20.7 of the 24 cores:** 15.9 in the nodes and 4.8 in the routers, measured after the rollback. A node then used 0.66 of a core, and
  about 0.3 in the rehearsals. Searches were 41% of that. The rehearsals kept the load for each core, but a query's cost grows with its organization and
  its partitions, and their largest organization was a twelfth of the size. Its median latency over the run was 830 ms, against 47 ms for all queries.
- **The warm-up was the worst part.** It began 7 s after the load, and its backlog lasted about 80 s into the build. 21,115 of the 21,199 failed requests date from then. The load
  generator drops arrivals beyond 2,048 in flight, which may be most of them. I have no profile of the warm-up. Cold pages, compactions, moves and the first grant lists remain the suspects.
- **The gates were slower for each document** than at 20 million, although the audit had become cheaper. They yield to requests on a nearly full machine, and read tables that were not cached.
  The second came within 31 s of the benchmark's timeout of 3 minutes.
- A load cost 108 µs of node CPU time for each replica, against 52 to 70 in the rehearsals, which had a third of the data on a node and few splits.

The queries that waited 30 s match the load generator's four attempts, each of which a router ends after 7.5 s. One cause of such timeouts was
[found later](bugs/search_pages_out_of_memory.md).

### A failed run on four machines

I also tried 30 million documents on four 8-core virtual machines, each with 6 nodes, 75 routers and a generator. The load took 469 s,
with 16 splits and 54 moves. Under the same traffic the build collapsed: after 146 s it reported 2.8 million documents, and about a
third of the requests had failed. I stopped it there, so **its history was not checked**. Every machine had a load average of about 90. The nodes
got about 2 of the 8 cores, and the virtual network took over one. That layout was too small, but the cluster also timed out or dropped
six times as many requests as it refused, which deserves a look.
