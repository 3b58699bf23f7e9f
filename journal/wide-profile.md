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

## Disk

Bytes for each replica of a document of 119 bytes, after the main job with 2 million documents: Pebble 157, text files 143, the generation
that indexed the load 192 and the rebuilt one 133. That is 625, or 94 GB for 50 million documents without the logs, where 70 GB were the
aim. Pebble's figure is with block compression, and includes the key in three tables. Shorter keys could save perhaps 40 bytes, which is
not enough, so I left the format alone. The first generation's excess is probably small segments and replaced ones in files that are still
half live; I did not confirm that.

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
