# What slows a plain round trip under the full load?

## Question

[On 100 machines](full-size-witnesses.md), the p99 of a plain round trip was 20 ms at half of the load, 30 at all of it, and 60 in a build. No query can be faster than two of them.
Which part of a build causes that: its workers, its copies, its writes, or its first touches of memory? And does the priority or the time slice of the node's threads change it?
Only machines with that network and those hosts can tell. The effect is local to a machine, so 15 servers with a full machine's data and load suffice.

## Method

666c6573 served 7 million documents at 9/8 of the full load, and then built eleven generations at 5/4 of it, which gives a machine about the CPU load of `large`.
Every 5 or 8 s, all servers changed to another variant by the wall clock, and the first 1 to 3 s of each period were dropped. Each server probed another 100 times a second.
Query figures are medians of the benchmark's intervals of 2 s. It was one cluster, for 57 core-hours, and **its answers were not checked.**

## Parts of a build, imitated beside serving

Each row has 20 to 28 s.

| Beside the node | Round trip p50; p90; p99, ms | Query p50; p99 | Cores that the node waited for | Idle cores |
| --- | --- | --- | --- | --- |
| Nothing | 2.2; 6; 21 | 8; 27 | 1.1 | 3.5 |
| A copy of 70 MB/s | **3.4; 11; 32** | 9; 30 | 1.6 | 3.1 |
| Writes of 85 MB/s | 2.5; 7; 20 | 10; 30 | 1.4 | 3.2 |
| The same with `O_DIRECT` | 2.3; 6; 21 | 8; 25 | 1.2 | 3.4 |
| First touches of 150 MB/s | 2.4; 6; 24 | 8; 29 | 1.4 | 3.3 |
| Four yielding workers, in another scheduling group | 2.1; 6; 20 | 9; 35 | 2.7 | 1.8 |
| Eight | 2.8; 12; 26 | **21; 127** | 5.3 | 0 |

## Settings, in real builds

The first four rows varied independently in one series, with 44 to 94 s for each value. Pairs are the p50 and the p99 in ms.

| Setting | Round trip | Query | Workers' cores | Idle cores |
| --- | --- | --- | --- | --- |
| Workers by the free cores, as by default; three; two | 4.1, 31; 3.6, 29; 3.4, 36 | 15, 56; 13, 49; 12, 49 | 1.0; 0.85; 0.6 | 1.05; 1.4; 1.9 |
| Pinned; not pinned | 3.6, 30; 3.9, 34 | 13, 47; 15, 54 | 0.8; 0.8 | 1.45; 1.35 |
| Send buffers of 768 KiB; of 256 | 3.6, 31; 3.9, 32 | 14, 54; 14, 54 | 0.85; 0.8 | 1.4; 1.4 |
| BBR; CUBIC, which alternated | 3.8, 30; 3.7, 33 | 14, 54; 14, 51 | 0.85; 0.8 | 1.3; 1.5 |
| An earlier series: default time slices; 0.2 ms in the node and 0.1 in the router | 4.2, 32; 3.3, 42 | 18, 72; 19, 72 | 1.0; 0.7 | 1.0; 1.4 |
| In it, the node at nice 10. Its time then counts as free, so it ran more workers. | 4.2, 36 | 26, 102 | | 0.5 |

Without a build, nice 10, `SCHED_BATCH`, and confining the node to six cores changed nothing. Short slices lowered the node's wait by 15%, and no latency by more than its noise.

## Conclusions

- **No setting was changed.** The default already keeps about one core idle, below which the p99 doubles. Two workers in place of four gain an eighth of the p99, for two fifths of the speed.
- A build takes 2.2 cores, of which only 1.0 index. The rest moves and attaches files, at the priority of requests.
- **The tail is that of slow machines.** One machine lost 2.3 to 2.5 cores to its host with any number of workers, also none, and its round trips were twice as long. In the samples of the 100 machines,
  the p99 rose from 17 to 61 ms with the stolen cores alone, and did not follow the tunnel's CPU time or its packets once the idle cores were equal. A search over 8 partitions must avoid such machines.

**Wrong guesses.** The tunnel has two single threads at 0.6 to 0.7 cores each, so I expected them to be the queue. BBR lowers a link's window to 4 packets for 0.2 s in every 10, which I saw with 41 in flight, so I expected a gain from CUBIC.
After the [stall that follows a drop](full-size-witnesses.md#the-stall-after-a-drop), I also suspected first touches of memory. None of the three showed.
