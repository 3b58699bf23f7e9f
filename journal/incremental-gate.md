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

**The restart itself still scans the store,** at 5 to 6 µs a document. Of a profile with one full gate, encoding catalog entries was 31%, half of it cache misses on principals' names; attaching segments 20%; and the store's iterator 17%.
A stored image of the catalog would remove those, but was not built. It needs a rule for each change without a position, as the summary does not, since a wrong summary costs a scan and a wrong catalog leaks documents. An erasure must also reach the image.
