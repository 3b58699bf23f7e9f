# The request path

A profile of the saturated cluster (40,000 documents) showed about 1,870 µs of CPU for each query, live edits included: titles and snippets
450, ranking 240, routers 400, and most of the rest indexing and replicating the edits. The target was about 300 µs, and is not met.

Cluster figures are from 8-core virtual machines, with 3 nodes and 2 routers on 6 cores. Two machines differed by up to 27% with the same build.

    genswitch bench queries --documents N --cores 6 --seed 7 --steps 1 --rate 450 --node-flag=--result-cache-mib=0

| Build | Documents | Queries per CPU-second, saturated | Busy cores at 450 queries/s |
| --- | --- | --- | --- |
| Before | 375,000 | 342; 270 | 3.6; 3.5 |
| Snippets, deferred texts, the first row of [the engine's changes](query-engine.md) | 375,000 | 289 (a third machine) | 3.7 |
| The same with multiplexed calls | 375,000 | 302 (that machine) | 3.5 |
| With the title lists, the permission bitmap and the compact catalog | 375,000 | 502; 472 | 2.9; 3.3 |
| With the two-message barrier; then also with the router's ballast | 375,000 | 575; then 500 | 3.1; then 3.2 |
| Before | 100,000 | 410; 457 | 3.3; 3.0 |
| After all changes, alternating with the row above on one machine | 100,000 | 747; 717 | 2.9; 3.1 |

Other work landed between these builds, and differences under 20% are noise. The saturated rate rose by about 1.7 times, but the cost of the
live load fell by only 0.2 to 0.7 cores at 375,000 documents, and not measurably at 100,000. Searches are now about 30% of the nodes' CPU.
The rest is indexing, merging, applying and replicating edits, and system calls and wake-ups for single messages.

## Snippets

| Change | By itself |
| --- | --- |
| Only words that contain a prefix of a query term, or are not ASCII, are analyzed. The prefix allows for the endings that the English stemmer rewrites; other stemmers analyze everything. | 160 to 46 µs a query, in two profiles on different machines |
| A body is compressed in frames, and a snippet decompresses at most two | See below |
| A split organization fetches texts for the merged page only, during the final membership check. Stored texts never change, so that call needs no barrier. | Not measured. It saves the texts of all partitions but one, for one more call to each. |

Real text, two runs on a shared machine; hits are drawn in proportion to size:

| Frame | Ratio | Whole bodies, MB per CPU-second | One hit, µs |
| --- | --- | --- | --- |
| Whole body | 2.57 | 597; 497 | 22.5; 20.7 |
| **16 KiB** | 2.51 | 540; 448 | 16.1; 20.0 |
| 8 KiB | 2.42 | 473; 472 | 11.9; 14.5 |
| 4 KiB | 2.28 | 393; 466 | 11.8; 10.5 |

Smaller frames would cost the rebuild and the disk more than they save queries. The main gain is that a hit in a document of 8 MiB costs no
more decompression than any other, although its whole record is still read.

## Calls

The dispatcher's unary calls share one gRPC stream for each connection, with one message for each call. gRPC's writer already joins messages
into one system call, so a batch message would add only another goroutine. The gain was 4% of the cluster's CPU, which is within the noise. I
had expected more from the prototype's 12 to 37 µs against 53 to 76: at these rates few calls coincide, and the system calls remain. Calls of one
query to one node were [merged later](fan-out.md).

A router's live heap is a few MiB, and collection took 4% of its CPU. It now holds 32 MiB of untouched ballast. No gain was measurable.

## The read barrier

`BenchmarkFollowerReadBarrier`, one client, three nodes in one process on an idle machine, three alternating runs:

| Barrier | Messages | CPU, µs | p50, µs | p50 beside one writer, µs |
| --- | --- | --- | --- | --- |
| ReadIndex | 6 | 147–179 | 57–68 | 76–116 |
| Quorum read: apply up to the highest last index of a majority | 2 | 33–48 | 16–21 | 374–502 |
| **ReadIndex whose request counts as the follower's heartbeat response** | 2 | 40–55 | 19–23 | 23–30 |

The quorum read needs no leader, but waits for every write that is in flight, and after a leader's failure for the election if any was. The
commit "Pass the read barrier by a quorum read that needs no leader" has it, and the next one removes it.

In the third design, the follower sends its term after the reads have arrived. If the leader is still in that term, and the two are a majority,
no later term had a leader when the reads began. No clock is involved. The leader's own reads, learners, five voters and quiescent groups use
heartbeats as before. In the cluster, one run each, the three were indistinguishable: 779, 734 and 703 queries per CPU-second, with p99 13 ms.

A follower also no longer repeats its acknowledgement for an append that only carries the commit index. Three pairs of runs of
`BenchmarkPropose` on a shared machine changed CPU time by −20%, −10% and +10%.

## Failures under load

600 queries, 250 edits and a probe after every write each second, on 60,000 documents. The six cores were 70 to 88% busy in the one run that sampled them. No run had a violation.

| Fault | Worst second's query p99 | Back under 150 ms |
| --- | --- | --- |
| A node paused, during a build (1 run) | 1.1 s | In the third second |
| A node killed (4 runs) | 1.0 to 1.3 s | In the second or third second |
| A node stopped for 180 ms of every 200, before the change below (2 runs) | 0.6 and 0.9 s, with 136 and 914 requests refused | Never |
| The same, after it (2 runs) | 0.15 and 0.17 s, with none refused | By the third second |
| The killed node restarted (4 runs) | 0.07 s; in three runs 0.4 to 1.0 s, with stale answers and refusals | After 6 to 15 s in those three |

Hedging already kept queries off a slow replica, but every barrier of its groups waited for it as their leader. A node now measures how late its
ticks are, sends that with its Raft messages, and passes its leadership to a voter that is at least four times faster. A slow network does not
delay ticks, so that case remains. So does the last row: a restarted node indexes its unsaved edits again, on cores that the others share here.
[Failover](failover.md) has the later changes and figures.

## Memberships that keep changing

[The router](router.md) used to answer `stale` after 500 ms if a user's memberships changed during every scoring round. Each reply now has the
organization's revision and that of its last ACL write. If no ACL changed between two rounds, and the hits were in the same state in an earlier
one, the answer is that of the instant between them at which the principals were resolved. It is stale only if ACLs change in every round too. This
is tested against a scripted node; the measurement on a cluster was not repeated.

## Latency by organization, searcher and shape

    genswitch bench latencies --documents 10000000 --mean-bytes 250 --queries 100 --cores 24 --seed 9604

One run of commit 071c85e on an otherwise idle 32-core AMD EPYC machine: 3 nodes, documents of about 300 bytes, two closed-loop clients, snippets and no
result cache. Milliseconds: p50 / p99 / CPU time of the whole cluster. With 100 queries a cell, the p99 is about the slowest. The largest organization spans 27
partitions. Its end users also read the public tenth, as do those of 100,000 and 1,000 documents. [The searchers](../benchmarks/README.md#query-and-write-throughput).

| Documents | Searcher | Word | `and` | `or` | Phrase | Paragraph |
| --- | --- | --- | --- | --- | --- | --- |
| 10,000,000 | Administrator | 5.5 / 9.4 / 9.5 | 7.2 / 13.9 / 12.3 | 8.2 / 12.9 / 13.6 | 8.2 / 30.2 / 20.8 | 29.9 / 57.1 / 108.1 |
| | Agent | 7.0 / 10.1 / 10.8 | 8.0 / 15.8 / 15.2 | 9.5 / 14.8 / 17.6 | 8.3 / 29.5 / 21.4 | 32.3 / 81.4 / 118.9 |
| | Agent in 50 groups | 6.6 / 9.6 / 10.7 | 8.9 / 15.6 / 16.2 | 9.5 / 20.8 / 22.7 | 9.4 / 29.9 / 24.7 | 33.5 / 72.0 / 119.2 |
| | End user | 6.3 / 9.5 / 10.9 | 7.2 / 11.1 / 12.2 | 8.7 / 14.7 / 16.1 | 8.0 / 19.8 / 16.3 | 32.7 / 68.8 / 112.2 |
| 1,000,000 | Administrator | 3.1 / 4.5 / 3.3 | 3.5 / 5.7 / 4.4 | 3.8 / 5.7 / 4.5 | 3.5 / 13.4 / 5.2 | 10.1 / 18.4 / 16.5 |
| | Agent | 3.8 / 5.4 / 5.0 | 3.9 / 6.6 / 5.3 | 4.5 / 6.7 / 5.9 | 3.2 / 11.7 / 4.8 | 11.3 / 25.3 / 22.7 |
| | Agent in 50 groups | 3.2 / 4.7 / 4.5 | 3.5 / 8.3 / 4.9 | 4.3 / 6.8 / 5.6 | 4.0 / 13.6 / 6.8 | 11.2 / 19.2 / 17.9 |
| | End user | 2.1 / 2.9 / 2.5 | 2.2 / 2.8 / 2.7 | 2.2 / 3.1 / 2.8 | 2.0 / 3.0 / 2.8 | 3.2 / 4.6 / 4.6 |
| 100,000 | Administrator | 1.5 / 2.4 / 1.5 | 1.5 / 3.1 / 1.0 | 1.6 / 2.8 / 1.6 | 1.3 / 2.6 / 1.1 | 3.7 / 7.2 / 3.3 |
| | Agent | 1.7 / 2.6 / 1.5 | 1.5 / 2.6 / 1.0 | 1.9 / 2.9 / 1.6 | 1.2 / 3.9 / 1.1 | 3.4 / 8.1 / 3.2 |
| | Agent in 50 groups | 1.5 / 2.3 / 1.3 | 1.4 / 2.5 / 1.1 | 1.8 / 3.4 / 1.7 | 1.4 / 4.0 / 1.1 | 3.6 / 8.7 / 3.5 |
| | End user | 1.4 / 2.3 / 1.1 | 1.4 / 2.8 / 1.1 | 1.5 / 3.5 / 1.2 | 1.0 / 2.3 / 1.0 | 3.5 / 7.4 / 3.3 |
| 10,000 | Administrator | 1.4 / 2.7 / 1.2 | 1.3 / 3.6 / 1.1 | 1.4 / 2.9 / 1.1 | 1.0 / 2.0 / 1.2 | 1.9 / 3.7 / 1.4 |
| | Agent | 1.2 / 2.5 / 1.0 | 1.1 / 3.9 / 0.9 | 1.3 / 3.7 / 1.2 | 0.9 / 1.6 / 0.6 | 1.8 / 3.5 / 1.7 |
| | Agent in 50 groups | 1.1 / 1.6 / 1.0 | 1.0 / 1.6 / 0.7 | 1.2 / 2.4 / 1.1 | 0.9 / 1.6 / 0.6 | 1.8 / 3.4 / 1.6 |
| | End user | 0.9 / 3.6 / 0.8 | 1.0 / 1.5 / 0.8 | 1.0 / 1.6 / 0.8 | 0.9 / 1.4 / 1.0 | 1.3 / 3.6 / 1.0 |
| 1,000 | Administrator | 1.2 / 2.2 / 1.1 | 1.0 / 3.1 / 0.7 | 1.2 / 1.9 / 1.1 | 0.9 / 1.4 / 0.8 | 1.5 / 3.8 / 1.1 |
| | Agent | 1.0 / 1.4 / 1.0 | 0.9 / 1.5 / 0.5 | 1.1 / 1.8 / 1.0 | 0.9 / 3.5 / 1.0 | 1.5 / 3.0 / 1.1 |
| | Agent in 50 groups | 1.1 / 1.5 / 0.9 | 1.1 / 4.0 / 0.9 | 1.1 / 2.8 / 1.0 | 1.0 / 1.4 / 0.7 | 1.5 / 3.6 / 1.2 |
| | End user | 1.0 / 1.8 / 0.9 | 0.9 / 1.4 / 0.4 | 1.0 / 1.5 / 0.9 | 0.9 / 1.6 / 0.8 | 1.4 / 2.2 / 1.2 |
| 100 | Administrator | 1.0 / 2.0 / 0.7 | 0.9 / 1.7 / 0.9 | 1.1 / 1.8 / 0.9 | 1.0 / 1.7 / 0.8 | 1.5 / 2.3 / 1.2 |
| | Agent | 1.0 / 1.7 / 0.9 | 0.9 / 1.8 / 0.9 | 1.2 / 2.0 / 0.9 | 1.0 / 1.5 / 1.0 | 1.5 / 3.2 / 1.0 |
| | Agent in 50 groups | 1.0 / 1.7 / 0.9 | 1.1 / 1.6 / 1.0 | 1.2 / 2.0 / 1.2 | 0.9 / 1.3 / 0.5 | 1.3 / 2.3 / 1.3 |
| | End user | 1.0 / 1.6 / 0.9 | 1.1 / 2.1 / 1.0 | 1.0 / 1.8 / 0.9 | 1.0 / 1.7 / 0.7 | 1.2 / 2.8 / 1.2 |

The worst cells are paragraphs and phrases at 10 million documents. The number of groups hardly matters. On 12 cores beside another benchmark,
commit 845d64c had a p99 of 113 to 173 ms for those paragraphs and 44 to 107 ms for those phrases, so the table needs idle cores for its 27 searches.

**Extrapolation.** The live load is about 30% single words, 60% several, 8% phrases and 2% paragraphs, which costs 16.5 ms of CPU time at 10 million short
documents. The full-size largest organization has 81 million documents of 6.7 KB, and 5,400 queries a second. Long documents were not measured at this size.

| If the cost is proportional to | CPU-seconds a query | Cores, of 800 in the whole cluster |
| --- | --- | --- |
| Documents (8.1 times), a lower bound | 0.13 | 720 |
| Partitions (about 680 of 0.8 GB, 25 times) | 0.42 | 2,200 |
| Text (180 times), an upper bound | 3.0 | 16,000 |

### Before impacts and batched searches

`genswitch bench latencies --cores 6`, one run on 375,000 documents, and for the last three rows one with
`--documents 1500000 --mean-bytes 250 --organizations 4 --queries 100`. Milliseconds, p50 / p99, from two clients on an otherwise idle cluster. The largest
organization spans two partitions. An agent is in up to 8 teams and their parent groups.

| Documents | Searcher | Word | `and` | `or` | Phrase | Paragraph |
| --- | --- | --- | --- | --- | --- | --- |
| 575 | Administrator | 1.9 / 3.2 | 2.2 / 4.1 | 2.3 / 3.9 | 1.7 / 3.2 | 3.4 / 5.6 |
| | Agent | 2.0 / 3.2 | 1.7 / 2.9 | 2.2 / 3.5 | 1.8 / 3.6 | 3.7 / 6.1 |
| | End user | 2.0 / 3.0 | 2.1 / 4.5 | 2.2 / 3.4 | 1.6 / 2.6 | 3.3 / 5.0 |
| 5,798 | Administrator | 2.5 / 5.1 | 2.5 / 4.2 | 2.5 / 3.7 | 2.1 / 5.5 | 7.1 / 15.5 |
| | Agent | 1.9 / 3.2 | 2.1 / 3.6 | 2.2 / 3.5 | 2.0 / 4.3 | 6.5 / 13.0 |
| | End user | 2.2 / 3.7 | 2.0 / 3.5 | 2.3 / 3.9 | 1.9 / 4.0 | 5.1 / 8.3 |
| 63,764 | Administrator | 3.3 / 5.6 | 3.8 / 5.2 | 3.6 / 6.7 | 5.2 / 15.2 | 29.3 / 66.7 |
| | Agent | 3.7 / 5.0 | 4.6 / 7.5 | 3.6 / 6.1 | 3.9 / 10.1 | 22.5 / 46.1 |
| | End user | 4.0 / 5.7 | 3.8 / 5.8 | 3.8 / 5.6 | 4.0 / 8.4 | 21.4 / 38.2 |
| 720,000 short | Administrator | 7.3 / 12.0 | 7.1 / 13.0 | 7.8 / 14.3 | 5.9 / 27.0 | 24.4 / 49.5 |
| | Agent | 5.5 / 9.8 | 5.7 / 10.7 | 6.7 / 13.9 | 4.2 / 16.9 | 27.0 / 45.6 |
| | End user | 5.4 / 10.5 | 5.5 / 12.0 | 6.6 / 11.8 | 4.4 / 15.9 | 29.8 / 62.9 |

Extrapolation: `LargeOrg` took 1.0 to 1.7 ms for the live load's mix on 60,000 documents. If that grows linearly, the full-size largest organization
(81 million documents, 5,400 queries a second) needs 1.4 to 2.3 CPU-seconds a query, or 7,000 to 12,000 cores, against 800 in the whole cluster.
Pruning makes the growth less than linear only within a partition. Exact ranking of frequent words at that size needs another design, such as
postings ordered by impact, or a threshold shared between partitions.
