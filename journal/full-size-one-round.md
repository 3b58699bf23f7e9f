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

## The second run freed a core, and lost to its load

One run at fd18165e, with seed 4145095828 and default settings, for 235 core-hours. No promise was violated in 302 million checks. **No phase kept the guards.** The hosts were the noisiest yet: 15 machines lost over 1.7 cores in the build, against 6 and 8 before.

**The bulk load timed out** after 440 s with 98.8% of the documents. One copyset ran out of disk space, and [the layout](expected-load.md) took 160 s more to settle, with five uneven partitions for the largest organization. I ended the run after the rollback.

| At the full load | The first 25 s | In the build | After the cutover |
| --- | --- | --- | --- |
| Query p50; p99, ms | 15; 442 | 21; 387 | 15; 277 |
| Organizations of one partition | 12; 93 | 17; 93 | 12; 63 |
| The largest organization | 49; 541 | 53; 254 | 36; 223 |
| Its rounds; barriers; ms in searches | 1.08; 0.4; 11 | 1.05; 0.3; 12 | 1.04; 0.1; 14 |
| **Limit:** one plain round trip | 5; 84 | 7; 123 | 5; 58 |
| Stale, refused or never sent | 3.9% | 0.8% | 0.2% |
| Mean cores: node; workers; router; sending | 2.4; 0.1; 0.6; 1.1 | 2.9; 0.6; 0.6; 1.3 | 3.1; 0.1; 0.6; 1.1 |

- **Serving the first generation took 4.3 cores,** against 5.8 in the first run and 5.0 before it. The changes were measured only together.
- **One copyset set the p99.** It had a partition of the second largest organization and no readers, and its machines lost 2 to 4 cores. Over four fifths of the time of the build's slowest queries was spent there.
- Half of the machines had built the generation after 41 s, and 90% after 49. `ready` waited 81 s for that copyset, and the gate took 4.
- The first 10 s refused 7,000 edits, and a quarter of the largest organization's answers were then stale. One edit took 5.6 s to become visible.

I suspected that machines with consecutive numbers share a host, which would have made the benchmark's zones wrong. Their stolen time is uncorrelated in three runs (−0.17 to −0.05).

## A third question

Does the load finish with [the corrections for a late organization](late-loads.md), and does the full load hold once the second largest organization has readers too?
