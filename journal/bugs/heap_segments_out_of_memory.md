# Puts to many organizations ran a node out of memory

**Found by** an independent model-run test of overload.

**Symptom.** With a slow disk, puts to 4,000 organizations took a node past 2 GiB, and none got 429.

**Cause.** A full heap stopped only large tasks. With many organizations all rounds are small, so nothing lagged.

**Fix.** A leader refuses text at three times the limit of heap segments. At four times, a node stops all rounds, which also bounds a follower.

**Test.** `generation.TestFullHeapRefusesTextAndThenStopsSmallRounds`. The reproduction then peaked at 843 MiB.

**Cost.** A slow disk causes 429s, and then stale answers from that node.
