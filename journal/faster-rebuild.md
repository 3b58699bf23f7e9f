# A faster rebuild

## Problem

`standard` rebuilt at 13 to 24 MB/s per core, and one commit took 17 s in one run and 32 s in the next. The target is 45, which is 9.3 s, or 22 ns of a core for each byte of text.

| Limit | Figure |
| --- | --- |
| Cores | Serving takes about 6 of 24, which leaves the build 16 ns a byte. It took 24. |
| Disk | Three replicas write 10.7 GB, so 1.15 GB/s. With a log syncing beside it, the development machine's disk took 1.4 to 1.8 GB/s with 48 MiB in flight and syncs of 50 to 65 ms, and 0.8 to 1.3 GB/s with 6 MiB and 10 to 40 ms. The benchmark machines wrote 0.5 to 0.8 GB/s. |
| Fixed delays | [The gate](incremental-gate.md) took 1.1 s. |

Machines are 32-vCPU AMD EPYC guests. The development machine lost up to half of its cores to its host, so its wall times are not compared.

## Results

**The target is missed: the worst of three runs made 28.8 MB/s per core.** c28ebe13 alternated with a copy that syncs each file before it uses it, in steps of 1 MiB, on an idle machine
whose disk took 1.7 GB/s from `dd`. Every run kept every guard, and none had a violation. On another machine, 45a9ed9 made 15.8, 17.9 and 24.3.

    genswitch bench rebuild --profile standard --warm-up 15s --serve 3s

| | c28ebe13 | With the sync before use |
| --- | --- | --- |
| MB/s per core | 35.5; 28.8; 35.1 | 26.3; 33.1; 18.9 |
| Synced after the cutover, GB | 1.3; 3.0; 4.1 | 0 |
| In seconds | 1.1; 5.8; 2.2 | |
| MB/s per core with that time | 32.5; 20.6; 29.7 | 26.3; 33.1; 18.9 |
| Idle cores | 0.3; 2.1; 0.3 | 2.3; 0.2; 9.0 |
| Gate and cutover, s | 0.32; 0.51; 0.38 | 0.29; 0.28; 0.28 |
| Query p99 in the worst window, ms | 32; 45; 42 | 28; 27; 33 |
| Revocation p99, ms; 12 to 16 before the build | 83; 68; 88 | 84; 28; 71 |

The two faster runs were bound by the cores: 12 for workers (14 ns a byte), 5 to 6 for serving, and 6 more in nodes and routers (7 ns), which is twice what the target allows.
In a smaller build, the largest part of that was the first touch of the index cache's pages, at 1.9 ns. Writes still wait for the build's writeback, and one run still ended with idle cores.
Real text under traffic has no valid measurement.

## Why cores were idle

| Cause | Evidence | Change | Gain by itself |
| --- | --- | --- | --- |
| Any late sync cut the disk budget by 30%, and regaining that took 1.9 s. So stalls that the build did not cause drove it toward its minimum. | A simulated disk that stalls for 40 to 160 ms about once a second | An isolated late sync leaves 70% of the sustained rate. | 0.18, 0.35 and 0.22 of that disk became 0.63, 0.67 and 0.66. On a throttled disk whose limit falls from 250 to 60 MiB/s, syncs are late for 0.26 s of 20, not 0.17. |
| A pause of the process looked like a late sync. | A simulation | The disk's part of a sync is counted in probes of 10 ms, which stop with the process. | The budget stays at 128 MiB/s, where it fell to 8. |
| One slow peer raised the mean wait, which paces copies. | A simulation with one slow request in five | The median paces them. | The budget stays above 128 MiB/s, where it fell to 48. |
| A unit held its slot until its file was synced. | With the three changes above, `standard` wrote a steady 490 to 520 MB/s, and 7.8 cores were idle. | [Files are used before their sync](#using-a-file-before-its-sync). | See the results. |
| Linux stacks `SCHED_IDLE` tasks on one core. | Six workers on six cores, pinned in every other 0.3 s of one build | Each is pinned to its own core, and released if it gets under 40% of it. | Without steal, 0.0 to 0.1 cores were idle in place of 0.2 to 1.1. |
| The last file of a build, of 100 KB, queued behind the old generation's rewrites. | One build was ready 7 s after its last scan. | It has its own queue, and rewrites wait for the build. | Not measured alone |
| Copies of units that were still being built counted as a backlog, and a starved worker stopped a node's claims, and so its copies. | Reading the code | Only finished files count. A busy node asks who builds a unit without claiming it. | Not measured alone. Nodes now build 1.00 to 1.02 times the text. |

## Using a file before its sync

A scan's file replaces no other, and each block has a checksum. So the file is renamed and attached at once, and synced in the background. After a power loss a torn one is
treated like any damaged file. Keeping the temporary name until the sync was rejected on paper: a split could not link the file, and a killed process would lose it.

The backlog is bounded by 15 s of the disk budget, so **a long build gains at most that, and is still bound by its disk.** The benchmark prints what is left at the cutover.
The cost is that a power loss of a whole partition in those seconds delays its queries until the files are built again.
If the budget falls after the backlog has grown, the kernel writes the rest after 30 s, unpaced.

## The worker

One builder indexed 384 MiB of generated prose. A *unit* is its time divided by its time in zstd, which no change touched. It repeats within about 7%. All variants wrote the same bytes.

| Change | Segments of 32 MiB | Of 128 MiB |
| --- | --- | --- |
| Before, units | 5.1 | 7.3 |
| After, units | 4.2 to 4.7 | 4.3 to 5.2 |
| Prefetching the passage tables: ms in that kernel | 906 to 400 | 2,738 to 490 |
| Grouping positions in three short loops with a prefetch: ms | 472 to 265 | 480 to 297 |
| BMI2 for position lists: ms | 285 to about 190 | |
| Occurrences in blocks: peak MiB | 178 to 171 | 444 to 411 |

`BenchmarkWorker`, with segments of at most 16 MiB, gains less. In three alternating runs, prose went from 14.3, 14.3 and 13.3 ns a byte to 13.2, 12.5 and 11.6.
**Real text did not gain:** 14.1, 12.9 and 15.3 became 13.6, 14.9 and 14.0.

I expected the inverter to limit large segments. It was the lookup of each position's chunk, in tables of 8 MB on a host whose L3 cache is of little use.

| What failed | Result |
| --- | --- |
| Prefetching the piece table into L2 only | Matching took 627 ms, not 270. |
| Prefetching it again, or only, in the matching loop | 600 to 660 ms for hashing and matching, against 590 to 640 |
| Rounding impacts without `math.Ceil` | 163 ms against 153 |
| `O_DIRECT` | In a test loop it took 1.3 s of system time for 5 GB, against 9 to 20 s into a fresh page cache. Not built: it needs a fallback for each filesystem, and a write from the index cache. |

Three small changes were not measured alone: a timer slack of 5 ms, against a runtime monitor thread that took 3.5% of the workers' samples; catch-up passes from 256 KiB, which use warm workers; and text locations from the catalog.

## Units

| Question | Decision |
| --- | --- |
| How is a large organization cut? | By text timestamp, which is the order of the files and equal on all replicas. Edits do not move a boundary, so an ID describes its unit, and a restarted replica can take another's plan. The cost is that a split leaves dead documents in every segment, not in one. |
| How large? | 32 MiB, and up to 128 MiB in partitions of over 1 GiB. A worker then touches 240 MiB more, at up to 2 ns for each byte of a 384 MiB share, which only a long build repays. |
| Are segments final? | The build itself rewrites none: its smallest units, whose files were combined and written again, grew from 1 to 8 MiB. **Merges that queries repay still follow a cutover,** the rewrite with chunk postings among them. |
| In which order are texts read? | A segment is ordered by audience. Once a read needs the disk, the worker requests the next 4,096 texts in file order, and joins near ones. This was not measured on a cold disk. |
