# A node's memory followed its cores, not its memory limit

**Found by** an independent model-run test of memory.

**Symptom.** With 32 cores, a node and its workers took 1.5 GiB to load and rebuild 1 GB of text, whatever memory they had.

**Cause.** Caches, heap segments, build workers and the collector's slack were sized by the cores alone.

**Fix.** They count at most one core for each 256 MiB of the machine's memory or the cgroup's limit.

**Test.** `TestMemoryLimitBoundsTheBudgetCoreCount`.

**Cost.** Under a low limit, builds use fewer cores. With 8 GiB or more, 32 cores still take 1.5 GiB. The catalog and running requests are not budgeted by the limit.

**Failed attempts.** Counting at most 16 cores lowered the peak only from 1,530 to 1,406 MiB, in one run each, against the case's 1,066 MiB. A lower limit would leave most cores of such a node idle
in a build, to save memory that it has.
Smaller or fewer workers cannot close the gap either: at a peak of 1,479 MiB, the node's own process had 1,058 MiB.

A heap profile shows about 490 MiB of live heap, half of it heap segments, which the collector's target doubles. The workers add 420 MiB. With 128 instead of 256 MiB of heap segments, in two runs each on a busy machine:

| Heap segments | `GOGC` | Peak, MiB | Collections | CPU time of the node, s |
| --- | --- | --- | --- | --- |
| 256 MiB | 100 | 1,497, 1,657 | 19, 18 | 57, 60 |
| 128 MiB | 100 | 1,287, 1,435 | 22, 21 | 55, 60 |
| 128 MiB | 50 | 985, 1,137 | 51, 49 | 58, 58 |
| 128 MiB | 30 | 942, 955 | 93, 91 | 65, 65 |

None was kept. Only the last always met the limit, and missed it again with `GOMAXPROCS=64` (1,077 MiB). It takes five times as many collections, whose cost to queries was not measured.
`docs/sizing.md` plans 48 MiB for each core beyond 8, which covers all of these peaks.

**Still open without a limit.** The case now measures 1,799 MiB against its 1,066. The settings above that met that bound cost five times the collections, for memory that such a machine has, so none was tried again.
`memory_limit_bounds_node_with_many_cores` checks what can be bounded. Under a limit of 1 GiB, the same load and rebuild with `GOMAXPROCS=32` peaked at 741 MiB, the index cache and the workers included, in one run.
