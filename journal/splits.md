# Online splits

## The problem

The largest organization outgrows a node, and nobody may have to place it by hand. A split must lose no write, leave scores,
cursors and feed positions alone, analyze no text again, and not make queries depend on the control group. All replicas of a node
share one store, which makes a split cheap and also lets two replicas damage each other.

## Who decides that a split has happened

| Option | Verdict |
| --- | --- |
| The map first, then the parent | Between the two, the child has no group. If the control group fails there, the range is down. |
| An intent in the map, then the record, then the map | A refused attempt cannot cancel the intent, because an earlier one may be in flight. So an intent must complete, and a router that missed it is still stuck. |
| **The parent's log alone; the map reserves an ID and follows** | Nothing is remembered, so nothing is stuck. A survey finds a range shorter than the map's. A router asks the parent for its splits and overlays them on its map. |

These were compared on paper. Only the third was built.

## The position index

The feed reads an index by (partition, timestamp). Moving half of it is 250,000 writes and as many deletes inside the pause. Keying
it by organization does not help a cut inside one, and turns the feed into a merge of thousands of lists.

Instead an entry stays under the partition that wrote it, and readers filter by key range. A child reads each ancestor's entries up
to the clock at its birth. A position therefore never changes, which the feed needs anyway: relabeled with the child's ID, the change
at a client's `after` would come a second time. The costs: a full read of the feed skips its relatives' entries (at most one
parent's worth for each level of the tree), and deleting a replica deletes its shared entries one by one.

## The pause

The first plan moved whole organizations' objects to the child. But a query or an indexing round that already holds such an object
would then index, or read texts of, a range that its replica no longer owns. So there is one path for every cut: the child copies its
part of the catalog, and for the parent those documents are ordinary deletes. Segments are shared, on the heap or by hard links, and
the other side's documents are dead in them until a merge, which analyzes nothing.

Two things would have queued behind merges in the background pool, and now do not: the parent's round of removals (they no longer
count as work), and the child's first rounds (they run inside the split). For one second after a split, a query waits for the index
instead of answering stale.

The store has no write-ahead log of its own, so the split flushes it before the child's group exists. Otherwise a crash could leave a
child log without its base state. The flush overlaps the work in memory.

I guessed 100 to 200 ms for a partition of 500,000 documents. `BenchmarkSplit` in `internal/node/replica` gave 276 and 383 ms on a shared
machine, and 611 to 894 ms after the catalog was packed (at another load, so the two are not a controlled comparison). The flush never
showed: the work in memory always outlasted it. In the growth run below, one split took 0.6 to 1.6 s, and up to 2.8 s when siblings
reached the limit together: a node-wide mutex applied them one after another. That mutex now covers only the store's batch, the
child attaches its segments while the parent removes its documents, and a lookup skips the parent's half by its hash.
On the same machines, growing to 1.2 million documents, nine replicas' splits then took 314 to 641 ms, concurrent ones included. The three
changes were measured only together.

## Creating the child's group

- **An old disk.** The obvious rule, "the child is unproven if the parent is", is wrong: a parent is proven when its *log* has caught
  up, which is before it *applies* the split again. The replica now records its last index at that moment, and a fork at or below it
  starts unproven.
- **A missed record.** A replica that gets a later snapshot never applies the split. Leaving the child's leader to replace it fails
  when there is no leader, so the snapshot lists the splits and the node creates an empty member. It votes but never campaigns: two
  empty members must not elect each other.
- **Found by the chaos runner** (no wrong answer, but two partitions were down for good). A node was paused during a split. The child's
  leader took the silent founder for lost, and created a new member on that node as soon as it resumed, before its parent had applied
  the record. The founder then never came to exist. Another node rebooted a second later, and its unproven replica waited for the
  founder's reply for ever. I had seen this case and dismissed it as a double fault; it took one pause and one reboot. A node now refuses a new
  member while its nearest local ancestor can still create the founder. That also saves a snapshot.
- **Found by the chaos runner,** again no wrong answer. Both followers got the split by snapshot, so the child had a leader and two empty
  members. It could commit nothing without them, and sent no snapshot before its first commit. A fork now sends its initial state.
- **Found by the chaos runner.** A founder that the parent was removing never applied the split. The leader now refuses to split while
  its voters differ from its placement.
- **Found by the chaos runner.** An old disk from before a split or a move, and then a reboot of the other voters: see the last section of
  [old-disks.md](old-disks.md).

## From empty to 10 million documents

`genswitch bench grow --seed 1 --url ... --cores 32`, once, with the default limits and before the three changes to the pause. Four
virtual machines of 8 cores (AMD EPYC, 5 to 12% steal time) each ran a node and a router, and a fifth the load.

| | |
| --- | --- |
| Partitions | 1 at the start, 32 at the end; 24 replicas and 8 leaders on each node |
| Load | 10,000,000 documents, 1,771 MB, in 485 s: 20,600 documents a second |
| Queries during the load | 9,825; p50 95 ms, p99 2.3 s, max 5.9 s; 152 stale, none refused or failed |
| Revocations during the load | 9,705; p50 18 ms, p99 261 ms, max 2.0 s; none failed |
| Afterwards, 20 queries and 200 edits a second | queries p50 60 ms, p99 93 ms; edits p99 23 ms; none stale |
| Violations | 0, with 9,868 checks that a fresh answer is complete. The audit read back a sample of 3,132 documents. |

The organization is too large for the brute-force reference, so scores across a split are checked only by the end-to-end tests and the
chaos runs. The load went from 11,000 documents a second on one partition to about 32,000 on eight, and fell back to about 22,000 on
sixteen with a third of the CPU idle. I did not find out why; the window that protects queries from bulk writes is the first suspect.

Hashes are uniform, so all partitions of one organization reach the limit within seconds of each other, and a query waits for every
one of their pauses. The 16 splits at 8 million documents slowed the load for about 30 s, and are the likely source of the query tail.
Cutting off the median would spread the next splits over time; it was not tried.

### A shorter pause

With 4.5 million documents on one virtual machine, three nodes of two cores, the logs confirmed that guess. A split alone took 0.5 to 1.4 s, and three
together 1.9 to 2.7 s. Query p99 was 1.72 s. The store's flush never took longest; the work in memory is bound by cache misses.

| Change | Effect by itself |
| --- | --- |
| A node splits one large partition in a round | The longest pause fell from 2.7 to 1.9 s, and query p99 to 1.43 s. One run each, and the second also had a faster search. |
| Both catalogs rebuild their hash index in one pass, instead of updating it for each document | `BenchmarkSplit`: 401 to 284 ms |
| Attaching a segment tries the ordinal after the last one found, before the index | 284 to 172 ms |

`bench grow --seed 1` with all three, once, on that machine: 10 million documents in 880 s, 32 partitions, and no violation. **Query p99 was still 1.76 s** (p50 85 ms,
maximum 7.6 s), with 404 stale and 212 refused of 18,042 queries. Revocation p99 was 105 ms. The pauses were 0.24 to 1.8 s, typically 0.85: the
benchmark's gain shows in the first split, but little in later ones, which share two cores with the load, compactions and the garbage collector. They add up to about 3.5% of
the load's duration, so p99 falls inside them however they are spread, and they do not explain the maximum. Only building the child before the record would remove them.
In a profile between splits, Pebble's compactions were 26% of a node, apply 23%, and rebuilding the catalog's grant lists 18%.
