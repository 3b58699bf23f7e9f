# The write path

## Problem

A bulk load should cost a third of what it costs OpenSearch, and a revocation should be acknowledged within 25 ms
during it. The first system loaded 5 to 6 MB per CPU-second into two generations, with a revocation p99 of 200 ms and more.

## Method

A throwaway driver sent real text (the corpus of `benchmarks/realtext`) in 2 MB requests, as fast as they were
acknowledged, to 3 nodes and a router with two ready generations. Runs of 128 documents belonged to one of 200
Zipf-distributed organizations. It removed a member 50 or 100 times a second meanwhile. CPU time covers all processes and their
children, until they are idle. The machine (32 vCPUs, AMD EPYC) was shared, with a load average of 40 to 320. CPU figures are
comparable only within a table. The latency runs had 7 CPUs at raised priority and `GOMAXPROCS=2`, lasted 5 to 12 s, and
still varied twofold. **They show directions, not whether the target is met.**

## Where the time went

| Bulk load | Share of CPU |
| --- | --- |
| Router: zstd 59%, JSON 16%, SHA-256 5% | 13% of the cluster |
| Node: indexing and merges | 89% of the node |
| Node: apply, with the store | 4% of the node |
| Node: change log, RPC and the rest | 7% of the node |

I had expected JSON, copies in the change log and the store to matter. Each text was analyzed six times, and nothing else came close.

A single durable edit took 3.0 ms of CPU in the cluster (one run, 64 clients). On a node, 45% was building one-document
segments, 27% merging them, 9% apply and 4% the log. I left that path alone: a request for a one-document segment would
cost about as much as building it, and delaying rounds to batch them would put the indexing on the next query.

## Changes

**Text files** ([document-bodies.md](document-bodies.md)) save 13 µs of 34 in apply, and about 7 µs in each read by an
indexer. That is under a tenth of a load's cost, and below the noise of a whole run.

**Followers copy the leader's segments.** For a round of at least 64 KB in 8 documents, or of 64 documents, a follower asks the
leader for the segments that it built for that interval of text timestamps. Its own catalog decides which documents
count, and it indexes the rest, so a failed, late or damaged copy costs only time. One run each, 100,000 documents:

| | Nodes, CPU-s | Router, CPU-s | MB per CPU-second |
| --- | --- | --- | --- |
| Every replica indexes | 115 | 18 | 5.1 |
| Followers copy | 61 | 17 | 8.8 |
| And bulk rounds leave the pool for edits, for 2 goroutines of their own | 57 | 15 | 9.5 |

The cost: the leader's segment can be ahead of the follower's round, and then the follower has no exact view until its
next round. Queries on an organization that is being loaded are stale on followers more often. A load whose requests
interleave many organizations makes small rounds and gains nothing.

**Large rounds run in worker processes.** Adding idle processors to the nodes' Go schedulers, as an experiment, cut the
median revocation from 11 to 4 ms and p99 from 130 to 45 ms, with the data on tmpfs. So the wait was for a processor that
an indexing goroutine held. More processors would also change garbage collection and every pool size, so
the indexing moved out. Two alternating runs each, 50,000 documents; the first row is one earlier run:

| | p50, ms | p99, ms | MB per CPU-second | Node's peak resident MB |
| --- | --- | --- | --- | --- |
| Before all changes | 103 | 242 | 5.4 | 1,016 |
| Followers copy, one goroutine for bulk rounds | 19, 22 | 133, 137 | 8.5, 8.4 | 861, 890 |
| Two workers, normal priority | 13, 12 | 119, 103 | 8.3, 7.4 | 701, 719 |
| **Two workers, `SCHED_BATCH` at nice +5** | 9, 10 | 105, 91 | 7.8, 7.6 | 714, 701 |
| Two workers, `SCHED_IDLE` | 6, 7 | 56, 69 | 6.8, 7.5 | 719, 708 |

The memory column leaves out the workers. They cost about a tenth more CPU in these short runs, probably because twice as
many analyzers start cold. `SCHED_IDLE` has the best latency, but the same rounds catch up on live edits, which must not
starve on a saturated node. So I kept nice +5.

## What is left

In the quietest run (`SCHED_IDLE`, load average 43) p99 was 37 ms. Its events over 8 ms were 45 late wake-ups in the nodes,
20 applies of bulk records and 18 syncs of the log on the shared disk. The candidates are merges, which still run in the
node, and records smaller than 1 MiB. I did not measure OpenSearch here.

## The store's cost of an edit

Half of the store's CPU time under edits was compaction. An edit deletes three keys: its old position, its old text and that text's garbage entry. So every flushed table passed Pebble's threshold
for tombstone density, and was compacted down to the last level at once: 15 of 34 compactions. `BenchmarkStore/short` with 600,000 documents, on a busy machine:

| Each by itself | µs of CPU for an edit | Bytes written for a byte of text |
| --- | --- | --- |
| Before | 109, 110, 107 | 15.5, 16.0, 16.3 |
| **No compactions for tombstone density** | **76, 78** | **7.3, 7.8** |
| `SingleDelete` for garbage entries | 103, 100 | 13.9, 13.6 |
| Twice the memtable | 103 | 13.3 |
| Twice the threshold of level 0 | 106 | 15.1 |

**`SingleDelete` was later removed.** A chaos test crashed a node whose compaction met a damaged block just after an elided single delete: Pebble 2.1.7 panics there (`skipDueToSingleDeleteElision`).
A table of 20,000 keys with one damaged block reproduces that when all are deleted with `SingleDelete`, and returns the error with `Delete`. A lint rule now forbids the call. The cost was not measured again.

I had expected the memtable's size to matter most. The second row also had read-triggered compactions off, of which no run had any. Its cost is that tombstones stay until an ordinary compaction, and a scan steps over them.
The disk's size and the time of a read varied more between runs than between rows. On nine machines under the live load, apply was 6% of a node's CPU time, and the read of the register 2.3 of those points. That read is unchanged.
