# What limits a bulk load on separate machines

## Question

On one machine a load costs the cluster 95 ns of CPU time for each byte of text, so 24 machines of 8 cores could load 2 GB/s. They loaded 220 MB/s.
The candidates are the write window, the disk budget, the disk itself and the network. One machine cannot tell them apart: its nodes share a disk and have no network.

Replicas are in disjoint copysets of three nodes, so three machines and a load generator are the smallest cluster that answers this. 1 GB/s on 24 machines is 125 MB/s on three.

A second question needs several copysets, and so nine machines: does a default cluster split and move the largest organizations fast enough that no copyset limits the load?

## Runs

Virtual machines of 8 AMD EPYC cores, whose disks wrote 180 to 270 MB/s with `dd`. Each row is one run, with revocations at the live rate and no searches. The rows of three machines are the first
26 to 38 s of a load on one cluster. Those of nine are whole loads of 20 GB with default settings, each on other machines.

| Machines; version | MB/s | Idle cores | Then until the moves ended |
| --- | --- | --- | --- |
| 3; the window halves at waits of 30 ms | 82 | 4 to 10 of 24 | |
| 3; it never halves | 119 | 2 to 4 | |
| 9; permission changes may wait 80 ms | 254 | 10 to 29 of 72 | 30 s |
| 9; and large organizations [are spread](search-load.md) | 307; 213 | not measured; 21 | 58; 80 s |

The disk budget rose above 1 GB/s, so it was no limit. The window was: a node sees about three revocations in an interval, and each that met a bulk record halved it.
**The gain of the 80 ms limit by itself was not measured;** the second row bounds it, and [earlier runs](medium-runs.md) of nine machines made 186 to 223 MB/s. The revocation p99 in the last load was 153 ms.

## What is left

Without a window, the load is bound by CPU time: 143 ns a byte on these machines. It also writes 5 to 6 bytes for each byte of text, which is near their disks' rate.
The nine-machine runs extrapolate to 570 to 820 MB/s on 24, so **the target of 1 GB/s is missed.**

- Merges are about 30% of the cluster's CPU time, because every replica runs them. Followers could copy the leader's.
- The largest organization loads into one copyset until it reaches the size limit, and its halves then move while the cluster is otherwise idle. Splitting by the rate of growth would move them while they are small.
