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

| Other cause of delay | Wait without copies | Before | First version | Now |
| --- | --- | --- | --- | --- |
| None | 5 | 177; 13 | 143; 8 | 174; 12 |
| Workers add 15 ms | 20 | **37**; 20 | 141; 27 | 179; 29 |
| A stall in one interval of five | 9 | 169; 15 | 134; 15 | 158; 17 |
| Both | 24 | **34**; 24 | 133; 32 | 152; 33 |
| Workers, and episodes of stolen time | 30 | Not run | **86**; 34 | 150; 45 |

The higher rate is not free: requests wait up to half as long again as without copies.

### On real machines

The first version ran on six machines with 1.4 to 2.4 stolen cores. The disk budgets held, and the last machine's build took 1.17 times the median one's. But on two of the three whose samples I read, the copy budget stayed mostly
at 20 to 70 MB/s, and by the bytes sent each text was indexed about 1.6 times. Their mean wait jumped between 10 and 100 ms from one sample to the next. A jump halved the limit, and a quiet interval raised it by a tenth.

So the gain now falls with the noise of the control intervals, and the baseline follows quiet periods more slowly. Adding the noise to the tolerated delay instead filled the simulated link, for a wait of 26 ms in the third row.

On 100 machines at half of the load, the median node's copy budget was then about 140 MB/s, and the last machine took 1.96 times as long as the median one.
The build raised the p99 of a plain round trip from 47 to 155 ms. **The pacer follows the mean wait, and did not prevent that.** Whether the workers or the copies cause it was not measured.
One node with 3 to 4 stolen cores still had a disk budget under 40 MB/s for 12 s, while its machine wrote up to 280.

### On one machine

The first version, together with [the changes of copies](build-copies.md), alternated with its parent on 32 idle cores. Each of three rounds ran `bench rebuild --profile standard --documents 750000 --warm-up 5s --serve 2s`,
five [stress scenarios](../benchmarks/stress/README.md) `bulk` and three `recovery`.

| | Before | After |
| --- | --- | --- |
| MB/s per core, with every guard kept | 29.8; 35.6; 35.1 | 40.2; 39.3; 34.3 |
| Query p99 in the build, ms | 22; 33; 22 | 23; 15; 20 |
| Load, MB/s | 206; 245; 214 | 244; 238; 219 |
| Slow seconds of 450 beside imports; of 162 in recoveries | 14; 7 | 15; 10 |
| Median lines a second beside searches: documents; new organizations | 232; 619 | 270; 1,171 |

The rebuild's ranges overlap, so its gain is not established.

### What failed

- The first version's pauses measured a full queue: 64 senders had reserved their turns in the rate limiter before the pause. The baseline rose to its maximum, and requests waited 80 ms. Senders now reserve one at a time.
- It also started with the highest baseline, which tolerated that queue from the start. It now starts at 0.
- An unused limit rested a tenth above its initial value. That raised the charge of a first attachment just enough to refuse a later edit in `several_attachments_delay_long_ticket` on three cores.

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
