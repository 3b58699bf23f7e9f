# One scheduler for indexing, and the life of a segment file

All figures are from a 32-core virtual machine with a load average of 35 to 160 from other work. CPU times of equal runs
differed by up to 40%, and wall times mean little.

## Problem

Indexing went through four FIFO pools, a separate scheduler for scans, two semaphores and a pacer. With 8 MiB hex dumps from
24 organizations, another organization's small bulk write stayed invisible for 14 to 19 s, and a node with its workers took 3.6 GB.
Dropping a generation unmapped its files under running queries, while other deleted files stayed mapped until a garbage collection.

## Fairness

| Option | Verdict |
| --- | --- |
| Round robin between organizations | Not built. A small task would still wait behind one large task of each of the 24. |
| Self-clocked fair queueing | Not built. The virtual time jumps to the finish time of the first large task, so a new small task sorts behind all the others. |
| **Weighted fair queueing; each start advances the virtual time by its cost over the number of flows** | Chosen. |

Workers together hold at most 4 MiB of text for each core, tasks of up to 4 MiB are exempt, and a worker that has grown past 384 MiB is stopped.
On the same input, in one run, the small writes were visible within 0.3 s, and the peak was 1,160 MiB. The hex dumps themselves took up
to 26 s, since they were acknowledged after 1 s whatever their size. That wait now grows with the record, up to 4 s.
With that and a faster analyzer they took up to 10 s, which is still above the 5 s promised without overload.

A first version resumed parked jobs only on events, without polling. Six end-to-end tests hung, because removing an injected fault is no event.

## References to files

Counting references for each file would cost a query, or each publication, one atomic operation for each segment. Instead the readers
that start between two removals share one count, and each count holds the next. A pin is constant time; a long merge delays unmapping by its duration.
The last release only queues the unmapping, because that is when the kernel frees the blocks. The address range stays reserved until
a collection, so a reader that forgot its pin gets an error, never another file's bytes.

## Erased organizations

A file was rewritten only when a tenth of all bytes were dead, so a small erased organization could stay in it for good. Now a file
is rewritten if the partition has no document of one of its organizations. Testing for an erasure would miss a case: after a split, the
parent's hard link keeps the segments of an organization that moved, and the parent never sees its erasure.

## The build that never became ready

Once, a build of 600 documents in one partition timed out. The first guess was a starved `SCHED_IDLE` worker, but with eight busy loops on its two cores
the test only slowed from 16 to 33 s. By reading, there was a lost wake-up in the controller. Delivery follows the map watcher, which can learn a map from a
follower before the leader applies it, while the recorder read the applied map. If the last acknowledgement came in between, nothing recorded the delivery. A second
partition's acknowledgement hides this, which is why the first two versions of the test passed without the fix. With one partition, it hangs in `catching_up`.
The original failure left no log, so that this was its cause is an inference.

## Edits

Three nodes with two generations, old and new running at the same time.

| Change | Before | After |
| --- | --- | --- |
| Heap segments are written above a limit for the node, largest first, not every 10 s for each partition. KB of segment files for each of 30,000 edits | 106 | 10 |
| The same run: KB that the kernel charged to the nodes for each edit, with log and store | 239 | 141 |
| Unsearched generations batch edits for 0.5 s. Edits for each CPU-second, closed loop, one run | 383 | 460 |
| The same at 190 edits and 450 queries a second: CPU-seconds of the nodes in 150 s | 230.5 | 228.6 |

The 10 KB flatter the change, since the heap was filling for part of the run. Batching pays only where an organization has several edits in a batch.

Not built: merging 16 segments at a time in place of 8. In a profile from nine machines, small merges were 7% of a node and term lookups in
small segments 4.5%; it would save about a third of the first, and add about as much to the second. Nor analyzing an edit only on the leader: that saves at most two thirds of 10%,
and costs a message to each follower and a round trip before the next query is fresh.
