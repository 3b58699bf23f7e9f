# The gate reads only what changed

## Problem

The gate took 0.8 to 1.2 s on `standard`, a tenth of the 9.3 s that 45 MB/s per core allows, and grew with the number of documents. Each replica did three things at the verification record:

| Step | ns for each document |
| --- | --- |
| Scan the store, and digest its rows | 675 |
| Digest the catalog | About 135 |
| Compare two generations' document tables with the catalog | About 80 |

The figures are from one run and one profile of `go test ./internal/node/replica -run '^$' -bench Audit/gate`: 300,000 documents, one core of a busy AMD EPYC guest.

## Options

| Option | Verdict |
| --- | --- |
| Audit each partition when its scan ends | All partitions end together by design, so the audit would stay on the critical path. |
| A running digest, updated by apply | Rejected on paper. It never reads a row back, costs every write, and needs a rule for each split, snapshot, erasure and restore. |
| Pin a store snapshot and catalog views, and compare what differs | Rejected on paper. The snapshot delays erasures. In a build of 8 minutes at full size, edits copy most catalog pages, so the views would nearly double its memory. It would also miss damage in place. |
| **Digests for buckets of 16 rows; read a bucket again if the position index names one of its keys** | Chosen. It takes 4 bytes for each document, pins nothing, and does not touch the write path. |

The catalog and the generations are still compared whole at the record. They are what queries use, and they are in memory.
So the gate is still linear, at a quarter of the slope: **889 ns for each document became 215**, with no write since the summary.
Ten times `standard` is 45 million document replicas, or 0.8 s on the 12 cores that the gate may use (an extrapolation).
The full scan now runs during the build, so the gain is in wall time, not in CPU time.

## A summary never fails a gate

If the catalog differs from an advanced summary, the replica scans all rows and judges by those. If only the replicas' permission digests differ, the controller repeats the
round with full scans. So a change that has no position, such as a canceled restore, costs time and needs no rule of its own.

## What the gate no longer sees

A row, or a detached ACL list, that changes in a running process after the last full scan, without a position and without the catalog following. That scan is at most an hour old,
and the periodic audit always scans whole. A review of the design found that one condition guards both the position entry and the catalog's update, so one defect could skip both.
`TestAdvancedSummaryEqualsAFullScan` therefore checks over random writes and repairs that every changed digest has a position.

## Ten times the documents

3.75 million documents on 3 nodes and 6 cores are ten times `standard`'s for each core. Under traffic, the two gates of one run took 1.68 and 1.56 s with their cutovers.
In a profile of a smaller run, the catalog's digest was 42% of a gate, the generations 35% and the store 21%. Caching each catalog page's digest under a hash of its bytes
would still see damage in place, but would save only the first part, so it was not built. The gate remains linear in a node's documents.

## After a restart

Loading a catalog reads every row, and now summarizes them too. With 3 million short documents on one node and 4 shared cores, the first gate after a restart took 0.62 and 0.75 s in place of 2.8 and 3.0.
The restart's CPU time did not change beyond its noise of 14 to 18 s.

## Nothing is read whole

[At full size](full-size-witnesses.md), the gate and the cutover took 5.0 s at the full load, and the second cutover 8.1 s. A node's audits needed about one CPU-second, but they sleep while requests wait, so a busy node took up to 7 s.
Before a second cutover, the store's summary was also 30 s old, since a generation that had passed a gate no longer counted as a candidate.

| Part | Now | Rejected |
| --- | --- | --- |
| Catalog | A digester keeps the previous view, and compares the pages that the next one does not share. It counts the uses of each principal itself, so a name that changes under an unchanged ACL forces a full pass. | A digest in each page misses that name. One that apply updates would trust the code that it checks. |
| Generations | A sum for each segment, less the documents deleted since. It must equal the catalog's, corrected by the changes after the record. | A comparison of the written documents alone would miss what a merge loses. |
| Memberships | They have buckets like documents. | A snapshot in place of buckets delays erasures. |
| Buckets | They are in a copy-on-write B-tree, with sums for each organization | The slice was copied whole for each update. |

All three follow the log every 0.5 s while a gate is likely, which now includes the time after a rollback. So a retained view is that old at most, which answers the objection to pinned views above.
That cost 21 µs a write in `BenchmarkAudit`, with buckets of 32 rows. Any difference still leads to a full comparison, which alone can fail the gate.
The gate no longer sees bytes of the catalog or of a segment's table that are damaged in place after the last full pass. The periodic audit does.

| `generation verify` with 4 million short documents on one node of 4 shared cores, three alternating runs | Before | After |
| --- | --- | --- |
| The first, right after a restart | 1.35; 1.14; 0.97 s | 1.15; 0.98; 1.20 s |
| The next | 642; 666; 535 ms | **26; 27; 24 ms** |

The first gate after a restart reads the catalog and the tables, unless the background pass has ended. With 27 million documents on 8 cores that would be 2 to 4 s (an extrapolation).
With 750,000 documents under 900 queries and 420 writes a second, the gate and the cutover took 22 ms, and the second cutover 18.

### On a saturated node

With that, the gate still took 7.2 s on 100 machines, and 2.9 the second time. Most replicas answered within 0.3 s, but one copyset was saturated, and so had no quorum.
The updates slept while requests waited, like every long loop, and so fell behind; the gate's audit then slept too. The updates also cost more than I had extrapolated: 0.20 cores 5 s into the build, and 0.08 at 20 s, against 0.02.

| Change | Reason |
| --- | --- |
| Updates get a quarter of a core, whatever the load. An audit yields only in a full scan. | The work is small and the whole cluster waits for it. |
| They start when half of a replica's build is done. | Following the writes of half a minute costs as much as a full scan. |
| Buckets have 16 rows again. | Rows, not seeks, were three quarters of that profile's scans. |
| The index is asked for the documents that have changed since the record. | It was compared with the catalog view that it equals, and a busy index often equals none. A full comparison followed. That is inferred from audits of 0.3 s on large partitions. |

One node with 700,000 documents was offered about 4,000 queries a second on 4 shared cores, and refused over a third. A second cutover then took **1.74 s before and 84 ms after,** in one run each. This has not run at full size.

## The restart

**A restart still scans the store.** A third of its CPU time was cache misses on principals' names. The load now finds them in a temporary hash table, and builds their index and the group filter at its end.
For the 4 million documents above, three alternating runs took 19.0, 19.8 and 16.7 CPU-seconds before, and 15.0, 13.4 and 13.5 after. That is about 12 s for 27 million on 8 cores with a warm page cache (an extrapolation), against an aim of 10.

| Part of the rest | Share |
| --- | --- |
| Pebble's iterators and the rows' decoding | 30% |
| Names and the group filter | 20% |
| Attributes, slots and the rest of an entry | 23% |
| Attaching segments | 11% |
| Grant lists and the summary | 7% |

A stored image of the catalog would leave about a third of that, but was not built. It needs a rule for each change without a position, since a wrong summary costs a scan and a wrong catalog leaks documents.
An erasure must reach it, and a full node would rewrite about 3 GB under traffic to keep it recent. As a derived file it needs no cluster version, so it can be added later.
