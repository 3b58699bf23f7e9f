# Batches of edits

## Problem

At the full load on 100 machines, about a third of all messages carried edits, and a frame held 1.2 messages. A node leads 250 edits a second to the same two peers,
and each took its own frames, syncs and wake-ups.

## Options

| A batch starts | Outcome |
| --- | --- |
| Every 50 ms | A prototype saved 26% of an edit's CPU time, but a sequential writer gets 20 edits a second. |
| Every 50 ms during a build | Rejected on paper: the build would slow writers to gain cores, although background work may only take what serving leaves. |
| Every 50 ms if the last interval had several edits | Rejected on paper: eight sequential writers keep it on, and fall from 3,200 to 160 edits a second. |
| **When an edit of the previous batch has ended,** or after 25 ms | A lone writer never waits. Batches grow with the latency, so they are largest where cores or the network are short. |

The first edit to end releases the next batch, not the last, so a stalled partition delays others only while it is alone in a batch.
Deletes, permission changes, and puts whose ACL differs from the stored one never wait.

## Measurements

`bench costs` with three nodes and checked answers. The last two rows have a node's edit rate on `large`, and old and new ran at the same time on one machine, with two seeds.

| Edits a second on a node; round trip | Frames an edit: before; after | CPU µs an edit | Cores of the nodes under 600 queries a second and those edits |
| --- | --- | --- | --- |
| 137; 2 ms, three alternating runs | 8.4 to 8.5; 7.6 to 7.8 | 2,590 to 3,370; 2,970 to 3,130 | |
| 250; 6 ms | 8.4; 5.5 | 2,355; 2,032 | 2.1; 2.0 |
| The same | 8.4; 5.5 | 2,484; 2,209 | 2.1; 2.0 |

The first row shows no gain in CPU time: queries alone, which the change does not touch, differed by 25% between those runs.
On one machine without a delay, edits rarely overlap, and nothing changes. The cost is up to one more commit's time for an edit that overlaps another. It was not measured.

## Full batches

With those batches, 100 machines [still sent](full-size-witnesses.md) 890,000 messages a second, over half of them for 28,000 writes. The aim was to halve what writes cost in packets, wake-ups and CPU time.
**Messages were halved. Frames, syncs and CPU time fell by a quarter to two fifths, and wake-ups by less.**

## Counts

Three nodes and three routers on 24 cores of an idle machine, with a round trip of 6 ms, 200,000 documents in 12 partitions, and a machine's rates on `large`: 280 proposals and 600 queries a second each.
That is `bench script --profile uneven --no-stalls` with a longer round trip and counters, which `genswitch_node_log_messages_total` now has. Each column has three alternating runs, and all answers were checked.

| A second, on one node | Before | **Batches of up to 50 ms** | Of up to 200 ms |
| --- | --- | --- | --- |
| Appends, and as many acknowledgements | 557–570 | 267–268 | 183–184 |
| Empty appends | 571–587 | 11–13 | 17–18 |
| Requests for digests | 639–654 | 316–319 | 220–226 |
| Digests | 471–477 | 573–576 | 396–404 |
| All messages of the log, with 120 of heartbeats and barriers | 2,920–2,990 | 1,550–1,570 | 1,120–1,130 |
| Their frames: all frames less one for each other message | 1,450–1,480 | 910–920 | 780–790 |
| Syncs | 382–387 | 259–263 | 222–225 |
| Sleeps of the node's threads, those for searches included | 6,550–6,630 | 5,710–5,810 | 5,510–5,620 |
| The node's cores, searches included | 1.09; 1.16; 1.11 | 1.11; 0.97; 1.02 | 1.06; 0.97; 1.02 |
| p99 in ms: edits; revocations; the largest organization's queries | 48; 34–35; 31–34 | 80–82; 34–35; 27–28 | 231–232; 36–37; 27–29 |

The simulated busy organization has two partitions with 9 readers, 930 writes a second and a build's delays. In two seeds, its log's messages fell from 26,100 and 26,800 a second to 7,200 and 9,100.
Their frames fell only from 6,400 and 6,800 to 5,200 and 6,600, since stalls had already joined many. Searches and revocations were no slower.

These are thousandths of a core in the profiles of 100 machines, at c0455cef and 7f70dbab. The runs differ in their seeds and in other changes too.

| | Apply | The log's writes | Handling its messages | Rounds: by searches; others | Merges in the node | Sum |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 101 | 66 | 62 | 99; 17 | 76 | 421 |
| After, in four profiles while serving | 75–88 | 39–44 | 34–36 | 80–82; 19–29 | 61–70 | About 320 |

## Changes

| Change | Gain by itself | Cost |
| --- | --- | --- |
| A batch has one append for each group. The groups that one frame commits are applied on one goroutine, so their digests share a frame. | A third fewer appends, acknowledgements and requests, and 7% fewer syncs | A stalled group delays the others of its batch by 3 ms. |
| **While the node serves searches, a batch waits for 16 edits,** up to four times as long as the last one took, and at most 50 ms. | A further 28% fewer appends, and 25% fewer syncs | The row of edits' p99. A lone writer never waits. |
| After an interval whose second half has brought no edit, 16 batches do not wait. | With a simulated network, 4 or 8 writers that wait for their replies keep 88% of their rate, not 50%. | By arithmetic, 2% of the time without full batches at the full load, and a fifth at half of it. The tables above do not include this. |
| The request for a digest replaces the empty append to an awaited member. | Its row | |
| The leader announces each confirmation in its next frame to each awaited member. | With the batches, followers' requests fell from 82 to 50. | 270 messages, which need no frames of their own |
| The commit file is written after each apply, without a timer of 5 ms. | Not measured | During a stalled apply, it is up to 0.8 s old. |
| **Terms with one position** are written and merged without the kernels, and a merge finds its next term without branches. | `BenchmarkEditBatch` on a busy machine, thousand edits a CPU second: rounds of 1, 5.2–6.4 to 6.4–7.8; of 2, 5.5–7.0 to 7.1–9.1; of 16, 12.0–12.7 to 13.5–14.6 | A second encoder, which a test compares with the first. The tables above do not include this. |
| Four or more edits of an organization that has just been searched are indexed at once, on a goroutine of their own. | On 100 machines, the largest organization's searches had waited a mean of 2.2 ms for their indexes. On 4 busy cores that wait was only 0.1 ms, and lower afterwards, so **the gain is not established.** | A wake-up for each such batch. The nodes' CPU time was equal in two pairs of runs. |

The load controller does not count the wait for a full batch, or edits would throttle builds. A batch does not wait while edits are queued in the limiter, since those could not join it.

## Wrong guesses

- The first interval was the p99 of the node's writes. On a steady network that is hardly above their median, so no batch grew.
- The first announcements had frames of their own, and took back all the frames that had been saved.
- I had expected long batches to halve the cost of indexing. But even with 200 ms, rounds for searches took 0.06 to 0.08 cores, against 0.08. Most organizations get under one edit in that time, and the cost follows the bytes.
- A timer seemed to cost a wake-up. With a packet every 0.15 ms, the poller rarely sleeps until one expires, so the hedges' timer of 3 ms stays (an inference).

## What stands in the way

**A quarter of the writes may revoke access, and never wait:** permission changes, deletes, and puts with a new ACL. Those 68 a second take about 550 of the remaining 910 frames, at two round trips to each awaited member.
A frame costs a machine about 0.1 ms with its tunnel and its acknowledgement, from which the gains below are estimated, in cores of 4.8.

| Option | Gain | Why not |
| --- | --- | --- |
| The leader syncs first, and a follower of three voters commits by itself | 260 frames, or 0.03, and a round trip | The syncs are then in series, which is slower wherever a sync outlasts a round trip. Readers still need the commit, so the busiest partitions would only lose. |
| A reader's acknowledgement waits for its digest | Built: 6% of a busy partition's frames, in three simulated seeds | The revocations' p99 was 121 to 142 ms, against 108 to 129. |
| The reply to an edit waits for the link's next frame | 155 frames, or 0.02 | A further 20 ms for each edit |
| The router's call waits likewise | The same | It cannot tell a lone writer from many. |
| Edits leave with the next revocation | 160 frames | The revocation would wait for their apply, and rounds would be smaller. |
| A larger round for a generation that nobody searches | 0.04, but only with two ready generations | A rollback would first index up to 64 MiB on each node. |
| One poller for all links | 0.05 | Its hand-off to a search is a second wake-up in series, and one stalled core would stop all links. |
| Copies of fixed length in the dictionary, and a table of combined impacts | Built: about 5% of a round, within the noise | The copies read past the verified blocks. |

Indexing is now the largest part. On three nodes with eight organizations, searches indexed 82% of the edits, since each replica that is searched indexes every edit in a round of one or two.
That took about 210 µs for a document and as much again for its merges, and a view had 20 segments of under 4 MiB. So spreading an organization over a further replica costs about 0.3 ms for each of its edits.

## The throttles of an edit

`admitWrite` is now the one decision before the log, for writes and for restored lines, which had their own copy. **No throttle was deleted.** A small edit meets the router's limiter, the check of the lag, one limiter of the node and the log's backlog.
The waits for a large text and for indexing capacity, and the delayed acknowledgement, act only on large records or on an organization that lags. Each of them keeps the bound of 5 s in a case that the others miss, and I found no single rule that covers all three.
