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

`go test ./internal/history -bench Check -benchtime 1x` (5 minutes of 1,800 queries and 850 edits a second; 8-core virtual machine):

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

**The profile has not run at 50 million documents.** The machine has 79 GB of free disk, and a run there may last 15 minutes. The
20-million run took 9 minutes and 48 GB; about 30 million should fit both limits (an extrapolation).

`genswitch bench rebuild --profile wide --documents N --restart` on an otherwise idle virtual machine (32 AMD EPYC cores, 128 GiB): 40,000
organizations, 24 nodes and 300 routers on 24 cores, 1,800 queries, 750 edits and 90 permission changes a second. One run each. The
5-million run had shorter periods and no restart, and came before the changes to the load and the index.

| | 5 million | 20 million |
| --- | --- | --- |
| Violations; checks | 0; 4.4 million | 0; 11.9 million |
| Documents that the audit read back | | 163,170 |
| Load | 93 s | 282 s, with 6 automatic splits |
| Build | 35.6 s | 83.4 s |
| Gate and cutover, first and second | 5.3 and 4.2 s | 19.1 and 18.4 s |
| Rollback | 72 ms | 70 ms |
| Then until all 300 routers had answered on the new route | 67, 72 and 91 ms | 110, 69 and 102 ms |
| Stale, refused or failed | 0 | 0.008% |
| Query p99 after the first cutover | 38 ms | 46 ms |
| Query p99 in the worst window (limit: 150 ms) | **647 ms** | **1,553 ms** |
| Revocation p99, worse of the build and the whole run | 232 ms | 353 ms |
| Heap of `catalog` and `search`, for each document replica | 142 bytes | 101 bytes |
| All heap, with caches and buffers | 350 bytes | 150 bytes |

Both runs broke the query latency guards. At 20 million the p99 was 906 ms in the warm-up, 813 ms in the build, and 546 and 603 ms in
the gates. I did not profile these phases. The cluster used 23.6 of its 24 cores from create to cutover, 5.0 of them in the routers. My
reading is that each node leaves half of its two scheduler threads to requests, which frees nothing when 24 nodes share 24 cores. The warm-up
began a second after the load, so merges, compactions and the first grant lists may explain its latency. The gate takes a second for each
million documents here.

### A failed run on four machines

I also tried 30 million documents on four 8-core virtual machines, each with 6 nodes, 75 routers and a generator. The load took 469 s,
with 16 splits and 54 moves. Under the same traffic the build collapsed: after 146 s it reported 2.8 million documents, and about a
third of the requests had failed. I stopped it there, so **its history was not checked**. Every machine had a load average of about 90. The nodes
got about 2 of the 8 cores, and the virtual network took over one. That layout was too small, but the cluster also timed out or dropped
six times as many requests as it refused, which deserves a look.
