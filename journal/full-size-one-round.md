# One round, early readers and cheaper writes at full size

## Question

The [last run](full-size-witnesses.md) broke both guards of latency in a build at the full load. Since then a split organization is searched in one round under any load, readers come before a surge, and writes send fewer messages.
Does the full load now hold through a job, also for the largest organization? If not, which stage and which machines set the p99? The layout, the fan-out and the share of slow machines exist only at the full size.

## The first run was worse

One run of `large` at 7f70dbab, with default settings, 100 servers and 18 generators, for 180 core-hours. No promise was violated in 484 million checks. **No phase kept the guards.**
The hosts stole 0.9 cores of the mean machine at first and 0.5 later, and a plain round trip was slower than last time at equal idle cores, so part of the loss is theirs.

| At the full load | The first 34 s | In the build | After the cutover | Last time, after the cutover |
| --- | --- | --- | --- | --- |
| Query p50; p99, ms | 30; 1,025 | 33; 530 | 18; 121 | 22; 134 |
| The largest organization | 141; 1,555 | 125; 1,186 | 42; 234 | 60; 177 |
| Its rounds; barriers; ms in searches | 1.09; 0.7; 35 | 1.08; 0.6; 33 | 1.05; 0.1; 21 | 1.81; 2.2; 18 |
| **Limit:** one plain round trip | 10; 80 | 11; 104 | 5; 47 | 6; 40 |
| Stale, refused or never sent | 1.8% | 0.2% | 0 | 0 |
| Mean cores: node; workers; router; sending | 3.7; 0.3; 0.6; 1.1 | 3.7; 0.7; 0.6; 1.3 | 3.4; 0.4; 0.6; 1.1 | 3.5; 0.2; 0.7; 1.3 |
| Messages a second that all nodes sent | 662,000 | 661,000 | 662,000 | 940,000 |

The first column's figures are those of its last 22 s. The load took 251 s, and 95 more until it had settled with 24 readers. The build took 79 s and the gate 7, a raw 4.9 MB/s per core. Half of the machines had finished after 66 s, 90% after 71, and the last after 94.

- **One round moved the cost from the network to the cores.** Without the home partition's threshold, ranking took 1.6 to 1.8 cores and texts 0.36. The slowest queries now waited in the queues of saturated nodes.
- **The start of the traffic set off 220 moves,** and the drop 53 more.
- Merge workers took 0.35 cores in every phase.

I had expected the gains of these changes to add up. Each had been measured by itself, in models without saturation or on one machine.

## A second question

Since then, the largest organization has four partitions with six readers each, a busy node gets a threshold from the first answer, a settled layout stays still, and large merges run only on idle machines. Does that free enough CPU time?
