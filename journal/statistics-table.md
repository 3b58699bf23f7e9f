# Where do a large organization's statistics come from?

## Problem

Exact scores need every partition's counts before any partition can score. On 100 machines that round, and the barriers that tied it to the next ones, made a query of the largest
organization 3.8 rounds, 40 calls and 18 barriers. Counting, mostly of dead postings, was 8% of the nodes' CPU time. A router's cache cannot replace the round: on the synthetic corpus,
68% of its first 720 queries had a new term, and each cutover empties it.

## Options

| Option | Verdict |
| --- | --- |
| An exact table, summed by the controller and appended to every partition's log | Rejected. Each refresh needs all partitions and their majorities. Logs can disagree on the current table after a split or a recovery, and 8,000 tables of a 6 TB cluster would pass through one machine. |
| No table: score with the home partition's live counts | Rejected. It still counts dead postings, changes every score at each split and edit, and leaves no place for noise against inference. |
| **A table in the home partition's log, estimated from that partition** | Chosen. It is one row at the home key. No two logs must agree, and apply only stores what a replica has built. |

Requests already carried their statistics to the other partitions and into cursors, so the engine, later pages and `explain` did not change.
The price is that a search must hear from the home partition, or have a copy of its table, before the others can score.
