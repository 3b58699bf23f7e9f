# Where the live load's cores go

## Problem

The live load of `standard` (1,800 queries, 750 edits and 90 permission changes a second) should take 3 cores of nodes and routers, and took 6 to 8. The plan was one loop for
a tick's messages, Raft steps and applies. **The target is missed, and that loop was not built:** the bounds below show that it would not reach the target.

## The profile

`perf record -e cpu-clock -g` on all cores, with 6 nodes of 4 processors, 2 routers and 250,000 documents on ext4, at commit 3ba1ef93. Figures are thousandths of a core.

    (echo traffic 24; echo wait 30s) | genswitch bench script --profile standard --documents 250000

| Stage | Measured | Estimated floor |
| --- | --- | --- |
| Routers | 1,571 | 225 |
| Parsing, statistics, ranking and permissions | 1,090 | 380 |
| Links: sockets, TLS, decoding, Raft steps, and the batch clock's flushes | 1,070 | 340 |
| Rounds (470) and merges (170 in nodes, 204 in workers) | 844 | 275 |
| The scheduler, futexes and the runtime's monitor | 590 | 165 |
| Texts and snippets of hits | 589 | 305 |
| Apply, and Pebble's background work | 521 | 50 |
| The log's writes and syncs, and the commit file | 420 | 120 |
| The write handler | 143 | |
| Garbage collection and stack growth | 81 | 50 |
| All else: the result cache, barriers, timers, scrubbing and kernel threads | 717 | |
| **Total** | **7,636** | **1,910** |

Without traffic, seconds after the load, the cluster took 0.2 to 0.3 cores.

**Everything is slow by about the same factor.** `context.WithTimeout` took 8 µs. A chain of 1,000 dependent loads, each on its own page, shows why on this virtual machine (AMD EPYC; one run, on a core that other work shared):

| Sleep before each pass | None | 0.1 ms | 1 ms | 5 ms |
| --- | --- | --- | --- | --- |
| ns for a load | 6.5 | 28 | 92 | 320 |

A node gets a call every 1.6 ms, on any of its threads. So a request costs about as much as the number of distinct cache lines that it touches, code included. The floors come from warm loops.

## Bounds

Settings were toggled in running processes, five times each for 0.7 s, with 60,000 documents. These are median cores.

| Processors of a node; a router | Batch interval of nodes; routers | Nodes | Routers |
| --- | --- | --- | --- |
| 4; 1 | 1 ms; 1 ms (the former default) | 4.47 | 1.02 |
| **4; 1** | **None** | 4.54 | 1.01 |
| 4; 1 | 0.25 ms; 5 ms | 4.46 | 0.94 |
| 4; 1 | 2 ms; 2 ms | 4.12 | 0.93 |
| 2; 2 | 1 ms; 1 ms | 4.17 | 1.44 |
| 1; 1 | None | 3.73 | 1.00 |
| 1; 1 | 1 ms; 1 ms | 3.40 | 0.92 |
| 1; 1 | 5 ms; 5 ms | 3.21 | 0.93 |

A node with one processor approximates the planned loop: it runs a tick's messages, applies and searches in turn, and wakes a thread only for a blocking call. Even with ticks of 5 ms,
and 4% of the corpus, the cluster takes 4.1 cores.

Near saturation, few threads sleep. There, 3 nodes and a router served 2,400 queries and 1,000 edits a second with 5.30 cores with the batch clock, 5.24 without it, and 5.12 with all changes below (one run each).
That is 3.8 cores for the live load, by extrapolation.

## Changes

| Change | Gain by itself | Cost |
| --- | --- | --- |
| **No batch clock.** Messages and syncs start at once. | A query's four delays, and an edit's five. It is the only change that can explain the medians below. | Under 2% of the CPU time |
| **The heap has huge pages from its first use.** A process allocates, advises and frees its expected heap at its start. Advice after the fact had made 14 of a node's 334 MB huge in 40 s; now it is 819 of 1,090 MB, with a larger corpus. | 7% of the nodes' time, in one comparison of three nodes whose memory was collapsed with three whose was not. None measured for routers. | 14 MB for an idle node and 6 MB for a router. Where the host backs memory lazily, the first use of a huge page can take 2 to 12 ms. |
| **A router returns to one processor** below 1.05 busy cores, not 0.7. With two it measured 0.8, so it never returned. | 0.4 to 0.5 cores for two routers that were in that state, and nothing otherwise | A router that needs 0.85 to 1.05 cores with any count has one processor for 0.1 s of each second. |
| **Reused goroutines** for calls, attempts and applies, and one timer for the deadlines of a link's calls. | At most their stages: 75 for stack growth and 45 for contexts | A call of a paused router ends up to 0.25 s after its deadline. |
| **The result cache admits at the second request** once 1,024 insertions have had too few hits. | At most its stage, 64 | One more search for a repeated query, and 256 KiB |
| **Unknown fields are found in a record's encoding,** without reflection. | At most its stage, 35 | |
| Sockets and link queues do not allocate, and cursors reuse their keyed hash. | At most 40 | |

Half of `standard` (3 nodes, a router, 100 organizations and half of the traffic) with 150,000 documents, alternating, with seeds 9101 to 9103, for 10 s each. No answer was wrong.
Other work shared the disk and the host, and the new binary also had unrelated changes.

| | 3ba1ef93 | With these changes |
| --- | --- | --- |
| Cores of nodes, workers and the router | 3.45; 2.82; 3.16 | 2.83; 2.95; 2.76 |
| Cores that the host stole | 0.46; 0.06; 0.03 | 0.13; 0.32; 0.02 |
| Query p50, ms | 7.6; 6.7; 8.4 | 2.8; 4.6; 3.3 |
| Query p99, ms | 25; 23; 48 | 11; 37; 35 |
| Edit p99, ms | 21; 22; 48 | 10; 37; 32 |

The mean fell by 9%, which is less than the runs differ, and **the second pair is worse** except in its median. Doubled, that is 5.7 cores against 6.3, by extrapolation.

`helpdesk` traffic took 6.5 cores where the usual mix took 6.8, with 250,000 documents and an intermediate version (one run each). Its prefixes, totals and larger pages cost more, and its merges less.

## Built and removed: deferred syncs

A commit needs two of its three syncs, and each costs about 200 µs. The leader marked the follower that the last commit had not needed. That follower received entries at once, but
let them wait for its node's next sync, a read or a tick. A commit that took over 3 ms asked it to sync. I had expected a third fewer syncs, and 4% of the CPU time.

| Toggled | Syncs | Nodes' cores without; with |
| --- | --- | --- |
| 18 times, on 6 nodes (medians) | −16% | 4.93; 4.73 |
| 25 times, on 3 nodes (means) | −14% | 2.36; 2.36 |

A third of the deferrals were ended by a read, a tick or a message, and some of the others would have shared a sync anyway. Commits 3ad726d7 and e4102282 have it, and 5f00a94e removes it.

## Not built

The gains are estimates from the profiles, as shares of the total.

| Option | Gain | Why not |
| --- | --- | --- |
| One processor for a node, or one loop with handlers as coroutines and a watchdog | 15 to 20% at most, as measured above | That processor would be 60 to 80% busy, so every barrier would wait behind searches, merges and syncs. A loop that hands long work to other threads keeps about half of the gain, and less on a busier node. |
| A mutable tail | 3% at most | A query's round indexes 1.5 documents in about 430 µs. A tail must still read and analyze them, and each query must encode its terms. |
| Apply takes the row from the catalog | 2.5% with 750,000 rows a node | [Memory, and the audit's independence](edit-costs.md#other-options) |
| The text's location in the row | 1% | It needs a migration of the store. |
| A barrier that travels from the router through a voter to the replica, in 3 frames instead of 4 | 4% | Every query would depend on a second node that the router chose. |
| Another HTTP server, and JSON of hits without reflection | 3% | It replaces two well-kept libraries. |
| Smaller zstd frames | 1% | The store would exceed 0.45 of the text. |
| A shorter path in the segment writer for a term that occurs once | 1% | Not tried |
