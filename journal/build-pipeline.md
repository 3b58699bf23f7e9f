# The nodes' side of a build

## Problem

Besides their workers, nodes spent 7 to 11 ns for each byte of text at the priority of queries, most of it on the copy. On nine machines,
12 of 72 cores were idle: a worker waited while its goroutine lost two claims in three over the network, checked every document, and looked up texts.

## Changes

810 MB without traffic, three nodes on eight cores of a machine with a load average of 35 to 160. CPU-seconds of the nodes without their workers, for each build.
Wall times varied threefold, so idle cores could not be measured there.

| Version | CPU-seconds | ns a byte, median |
| --- | --- | --- |
| Before | 8.2, 9.0, 8.8 | 10.9 |
| Units cut by hash range without a sort; no check of each document in a new generation or in catch-up; claims and lookups ahead of the workers; no sleeps or directory syncs for each copy | 7.3, 6.1, 6.2 | 7.7 |
| And copies over plain TLS with 512 KiB writes; workers read the text files | 6.1, 3.7, 4.7; 4.6, 3.8, 3.7 | 5.2 |

The changes within a row were not measured separately. A worker skips a text that it cannot read, and the first round reads it through the store,
which can tell relocation from damage. So text files need no pin.

## Who builds when something is slow

One rule replaces the detection of starvation, the keepalives and the count of failed copies: an overdue unit gets another attempt, and the first file wins.
Nothing is killed before that, so a wrong guess costs only idle CPU.

| Case | Further attempt |
| --- | --- |
| The builder is slow or dead, and this node has a free worker | It builds the unit, and tells the leader. The slow node then copies it. |
| No idle-priority worker of this node has finished a unit meanwhile | One worker at nice 5. |
| Copies are backed up, and a worker is free | The node builds the unit without requesting it. |

The first version started a local build beside a copy that shared the link with dozens of others, so the loser's bytes were wasted where bytes were the limit.
A sender now serves two files at a time to each receiver. Peers get a file before it is synced, so a slow disk delays only its own node.
That node still decides when the generation is ready, because the gate needs every reachable replica.

## Unit size

Larger units would leave fewer segments to merge once queries repay it. Same cluster, CPU-seconds of the workers:

| Text for each unit | CPU-seconds | Largest worker, MiB |
| --- | --- | --- |
| 8 MiB | 15.6, 12.2, 12.5 | 179 |
| **16 MiB** | 16.5, 14.6, 15.9; 13.1, 12.5, 12.5 | 227 |
| 32 MiB | 15.6, 15.3, 12.7; 20.2, 18.2, 18.5 | 313 |
| 64 MiB | 19.5, 16.7, 14.2 | 393 |

No size won beyond the noise, and larger ones lengthen the tail, so it stays. In two minutes of traffic after a cutover, workers used 3.4 CPU-seconds
for all merges, against about 20 for the load and the build.

## The gate

On nine machines query p99 was 710 ms during the gate. It takes half of a node's processors, and serving left a third. Its loops slept in proportion to their
thread's wait in the kernel's run queue, but on a machine of its own a node's threads never wait there: goroutines wait in Go's queues instead. The loops now also
sleep for each goroutine that has no processor. A model with four processors, requests that need 70% of them, and two such loops; p99 in ms, three runs:

| No loops | Kernel's delay only | Both |
| --- | --- | --- |
| 173, 140, 41 | 822, 548, 261 | 787, 206, 14 |

The cause on the real machines is inferred from this model. The gate costs about 2 µs for each document replica, half of it in the store's scan,
which extrapolates to 14 s on four cores for 27 million. That was not reduced.

Queries stayed slow after the cutover. In profiles of one of those nodes, searches took 1.3 cores before it and 1.6 after it, under the new scheme, and indexing
edits took 0.35 and 0.64, for two generations. There was no wave of merges in the node: a nearly full machine had more work.
