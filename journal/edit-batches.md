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
