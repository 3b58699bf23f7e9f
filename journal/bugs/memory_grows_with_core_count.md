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
