# When does slowing background work down help serving?

## Problem

In two builds on 100 machines, the median budget for copies was 109 and 49 MB/s, on a network that carries about 200. Replicas made up for that by indexing each text 1.3 and 1.6 times.
Three machines with stolen cores also had a disk budget near its minimum, and the slowest needed five times the median. Both controllers lowered their rate for a delay that it did not cause.

Three controllers followed request waits: copies the median, bulk work the mean of searches, and the write window the 95th percentile. Each had its own rule for a baseline.

## The rule

A limit falls only for the part of a delay that a lower limit removes. So each controller needs *control intervals*, in which its work is absent, and the rest of the system is not.

| Baseline | Outcome |
| --- | --- |
| The recent least wait, rising over 100 s, as before | Build workers and stolen time raise the wait from a build's first second, and the build ends before the baseline has followed. |
| The wait while the node's own rate is at its minimum | Kept for bulk work and the window, whose effects outlast any short pause. For copies it was rejected on paper: a node would take its peers' copies for its baseline, and they its own, without end. |
| Alternating between a higher and a lower rate | Rejected on paper. A full link is equally slow at both. |
| **All nodes pause their copies in the same 100 ms of every 800, by the wall clock** | Chosen for copies. A node pauses only after a delay. |

One type, `pressure.pacer`, now serves all three limits, with the mean wait as its signal. The median had replaced the mean because one slow peer raises the mean; a measured baseline includes that peer.

Three simulated nodes copy for 25 s over a link of 200 MiB/s (`TestCopiesTolerateOnlyTheDelayThatTheyDoNotCause`). Cells are MiB/s, and the mean wait in ms. **These are simulations.**

| Other cause of delay | Wait without copies | Before | Now |
| --- | --- | --- | --- |
| None | 5 | 177; 13 | 143; 8 |
| Workers add 15 ms | 20 | **37**; 20 | 141; 27 |
| A stall in one interval of five | 9 | 169; 15 | 134; 15 |
| Both | 24 | **34**; 24 | 133; 32 |

So where only the link delays requests, the pauses cost a fifth of the rate. Elsewhere the rate is four times as high, and requests wait a third longer than without copies.

### What failed

- The first version's pauses measured a full queue: 64 senders had reserved their turns in the rate limiter before the pause. The baseline rose to its maximum, and requests waited 80 ms. Senders now reserve one at a time.
- It also started with the highest baseline, which tolerated that queue from the start. It now starts at 0.

## The disk

Its signal is a rare event, a late sync, which a pause of 100 ms would seldom sample. But a collapsed budget is its own control interval: a sync that is late while background work is at
the minimum rate raises the tolerated delay by 30%, and does not lower the rate. A serving node has such intervals before a build too.

A simulated disk of 250 MiB/s stalls for 35 to 70 ms at any rate (`sync_tolerance_test.go`). Cells are the build's share of the disk.

| A stall about every | Before | Now |
| --- | --- | --- |
| 2 s | 0.70 | 0.89 |
| 0.7 s | 0.07 | 0.91 |
| 0.3 s | Not run | 0.84 |
| 0.3 s, starting with the build | 0.08 | 0.56 |

A disk that is slower than about 1.1 times the minimum rate cannot be told from one that stalls. Its syncs may then take up to 250 ms before the rate falls.
