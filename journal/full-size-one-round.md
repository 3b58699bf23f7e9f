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

## The third run held the full load, except for the largest organization

One run at 19a47354, with seed 626257094 and default settings, for 308 core-hours. **No promise was violated in 1,190 million checks,** also with the faults below.
The hosts were quiet: the mean machine lost 0.3 cores, against 0.7 in both builds above. So the comparison flatters this run, by an unknown amount.

**At the full load, the query p99 was at most 129 ms in every 10 s, from the warm-up to a minute after the drop. The largest organization's reached 163 in the build and 244 after the cutover,** so there is still no rebuild rate.
A second job at three quarters of the load kept every guard, at 6.1 MB/s per core. The traffic began with 12 s at half of the load, which hides the [cold first second](cold-starts.md).

| | Full load | In the build | 38 s after the cutover | The minute after the drop | A build at three quarters |
| --- | --- | --- | --- | --- | --- |
| Query p50; p99, ms | 10; 44 | 19; 98 | 11; 79 | 10; 52 | 15; 78 |
| The largest organization | 16; 57 | 44; 145 | 27; 170 | 21; 74 | 31; 117 |
| Worst 10 s: all; the largest | 44; 60 | 111; **163** | 129; **244** | 57; 78 | 90; 137 |
| **Limit:** one plain round trip | 3; 24 | 7; 47 | 3; 24 | 3; 18 | 5; 51 |
| Revocation p99, ms | 72 | 153 | 92 | 70 | 167 |
| The largest organization's rounds; calls; witnesses; ms in searches | 1.03; 4.3; 7.0; 7.2 | 1.04; 4.7; 7.4; 10.8 | 1.04; 4.5; 7.4; 12.0 | 1.03; 4.3; 7.1; 10.3 | 1.03; 4.5; 7.6; 14.3 |
| Busiest node's search time over the mean | 1.7 | 1.9 | 1.7 | 1.6 | 1.8 |
| Mean cores: node; workers; router; sending | 2.4; 0.2; 0.6; 1.2 | 3.1; 1.0; 0.6; 1.6 | 3.2; 0.1; 0.6; 1.2 | 2.9; 0.1; 0.6; 1.1 | 3.0; 1.0; 0.5; 1.4 |

Eleven requests of the first job's 12 million were stale or refused. The benchmark's verdict aligns its windows with the whole job, and has 113 and 203 ms. I marked the later faults too early, at the end of the first job.
From there on the benchmark did not wait for every router after a switch.

| | Bulk load | Build and cutover at the full load | At three quarters |
| --- | --- | --- | --- |
| Took | 209 s, and 221 until it had settled with 34 readers | 42.8 + 2.4 s, and 26.8 for the last replica | 45.2 + 1.5 s, and 22.5 |
| MB/s per core: with the last replica; without | | 5.9, raw; 9.3 | **6.1**; 9.0 |
| **Limit:** the mean machine's new files at 250 MB/s | 34 s | 19 s | 18 s |
| Times the limit, until the cutover | 6.2 | 2.4 | 2.6 |
| Half of the machines had finished; 90%; the last | 120; 191; 209 s | 34; 38; 56 s | 28; 33; 60 s |
| Long tail; last over median | 18 s; 1.7 | 19 s; 1.7 | 28 s; 2.1 |
| Until 90%, cores computing: node; workers; router | 1.5; 0.6; 0.5 | 3.1; 1.1; 0.6 | 3.1; 1.3; 0.5 |
| Sending; idle for the disk; otherwise idle; stolen | 0.7; 0.1; 4.6; 0.2 | 1.6; 0.1; 1.2; 0.3 | 1.6; 0.1; 1.2; 0.3 |
| MB/s of a machine: sent; written | 63; 136 | 106; 139 | 119; 155 |
| Rollback; second cutover | | 0.2; 1.3 s | 0.2; 1.3 s |
| Why the last were last | The last lost 2.4 cores, and its copyset nearly ran out of disk again. | The same machine lost 2.4 cores. It finished its scans 11 s after the cutover, and one audit then took 15 s. | It and another lost 1.9 and 3.5 cores. |

Before "create", each node had [prepared the memory of its build](build-cost.md), for an estimated 9 to 12 core-seconds. The rates omit that.

### Faults

In a third job at the full load, one machine was destroyed about 12 s into the build, and another at the gate. Then a zone of 32 machines was cut off for 30 s.

| | Query p99 in the worst 10 s: all; the largest organization | Stale, refused or failed |
| --- | --- | --- |
| The build, which took 53 s | 210; 607 ms | 0.001% |
| The switches, and the serving between them | 152; 344 ms | 0.001% |
| Without the zone | 2.3; 1.3 s | 1 to 2.7% |
| 4 to 24 s after it had returned | 352; 1,020 ms | 0.04% |

The cut left the second machine's partitions without a majority, and one edit took 12.6 s to become visible. **The guards were not back within 10 s:** the cut had removed a third of the readers, and 32 moves were running when the run ended.
That build also ran beside the costlier scheme, so its p99 is not the fault's alone.

## What stands in the way

1. **The largest organization after a cutover.** Its slowest queries waited 65 ms in its nodes' queues. A new generation is not consolidated, and its scheme costs more: 12 ms a query against 7.
2. **The same in a build, by 13 ms.** Its mean query spends 10 ms waiting for the first answer's threshold, and 6 for a hedged call. [Fewer workers](round-trip-causes.md) would gain about an eighth, and lengthen the build.
3. **One slow machine sets the rate.** 90% had finished after 38 s, which with the gate would be 10.4 MB/s per core. An audit that yields to requests then adds as much as its late scans.
4. **The mean build takes 34 s, where 15 MB/s per core allow 28 with the gate.** Readers add about 30% to its bytes (computed), and it has 2.1 cores beside serving and the idle one.
5. **A zone that is cut off for 30 s loses its readers,** and the other replicas are then saturated. I did not examine the rule that removes them.
