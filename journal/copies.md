# Copying a replica

## Problem

A leader read every text in key order and sent it in one stream. The recipient wrote that to a file, then again to its store, and only then asked one replica for segments.
[On 100 machines](full-size-spreading.md), a reader of 5 GB took 60 to 241 s. A move of 1 to 2 GB took 35 to 60 s, and a partition's three moved one after another.
A node that had missed 23 MB of log wrote 1,102 MB.

**The limit:** a GB of text is 0.41 GB of text files and 0.35 of segments. A machine writes 250 MB/s and sends 130 to 250, so it needs 3 s a GB, or 3 to 6 if three replicas move at once.

## Design

[The architecture](../docs/development/architecture.md#one-snapshot) has the steps. They rest on two facts: the text of a key never changes, so any replica can supply it, and the catalog decides which documents of a segment count.
Only the rows, about 5% of the text, must come from one replica at one index. These options were compared on paper.

| How the recipient learns what it lacks | Verdict |
| --- | --- |
| The position index since its clock | It sends least. But tables of statistics, staged lines and deleted rows have no position, and a redacted replica or one of another history has no valid clock. |
| Hashes of ranges of rows | Ten minutes of edits touch 1.7% of a real node's documents at random, and so a quarter of the ranges of 16 rows. |
| **The leader sends all rows, and the recipient compares** | One rule for every state, including none. The restore loads the whole catalog anyway. It sends about 8 GB for a node of 180 GB (extrapolated). |

| Where fetched texts wait for Raft's acceptance | Verdict |
| --- | --- |
| In the store, with their rows | An interrupted copy would continue. But an erasure finds texts by their documents, and would miss these. |
| **In files of their own, which the restore renames** | A failure deletes them, like the snapshot's file. They are written once, and a replica that leaves again frees whole files. |

A difference is valid only for the state that it was computed from. So the recipient flushes its store, and Raft sees the snapshot only if no record or redaction has come since. Purges end first, and superseded texts are left out on both sides.

## Measurements

Three nodes, a router and the load generator shared four cores and one disk. The corpus had 1 GB, and the log 1/32 of its default retention. Traffic was 600 queries and 250 edits a second, with every answer checked.

| Three runs | Before (one run) | Now |
| --- | --- | --- |
| Written after 30 s of absence, over the missed log | 48 | 2.9, 3.2 and 3.2, with 4.5 s of live edits |
| Seconds from the start of an empty node until it is healthy | 19, on a node with little memory | 7.9, 9.8 and 7.9 |
| Bytes that it wrote, over its texts and segments | | 1.27 |

On 24 machines, during a bulk load, 100 moves of over 0.5 GB took a median of **9 s a GB** from their start to their completion (6.2 and 19.5 at the 10th and 90th percentile), with three replicas at once.
A typical one spent 4 to 5 s a GB on the transfer, 1.4 on its restore, and the rest catching up. That misses the aim of 5. The restore writes rows through Pebble's memtables, and ingesting tables was not tried.
On 100 machines, the median was 7.8 s a GB for 349 moves (4.8 and 20), and 9.3 for 39 readers under traffic (6.8 and 13).
Three nodes under the full load fed ten readers at 160 MB/s each, at a query p99 of 41 to 58 ms.

In that run, a replica of 5 GB was staged in 11 s without traffic. Under the full load, each of three at once took 30 to 40 s, which is the 128 MiB/s of each source's network budget.
Their restores took 8 to 12 s more, of which three quarters load the catalog on one core. So 5 s a GB under traffic needs a higher budget and a parallel load. Neither was tried.

## What the first run on 24 machines found

- **A new reader was cold.** Its files had been verified, closed and dropped from the page cache. It then got its share of a hot partition at once, read 180 MB/s, and stalled its node for 3 s: the cluster's p99 rose to 750 ms.
  The files now stay loaded from their arrival.
- **A fifth of the listed segments had been merged** before they were requested, 35 s later. The scan then copied most of the partition again, in 25 s. A source now keeps what it has listed.
- I had expected the senders' load to harm queries, and it did not.

## Not done

- An interrupted copy starts again, so [a slow link beside frequent erasures](interrupted-transfers.md) still never completes a first one.
- A replica that has missed a split fetches the child's half again, since the parent's restore deletes it first.
- A new leader keeps no log for a follower that it has never heard from. That follower gets a difference.
- The simulator's scripts have no repair in the missed records. The store's tests do.
