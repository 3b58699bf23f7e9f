# A split into N partitions multiplied the index's memory by N

**Found by** an independent model-run test of the core.

**Symptom.** Splitting 400,000 documents in two generations into 128 partitions took a node from about 200 to 2,509 MiB, and searches were 503.

**Cause.** Both partitions of a split keep all segments of the parent until merges drop the dead documents. `SplitOrg` split them again at once,
so each of the N partitions tracked, searched and merged the whole index.

**Fix.** Replicas report how many documents their segments hold. From its fourth round on, `SplitOrg` waits while those exceed five times the live ones
by over 20,000 in total. It holds no gate slot meanwhile, and runs the next round after 30 s without progress. The same split peaked at 571 MiB and took 14 s, and every search was answered.

**Test.** `control.TestOrgSplitWaitsWhileMergesMakeProgress` and its neighbours, and `replica.TestStatusCountsInheritedDocumentsUntilTheyAreMerged`.

**Cost.** One optional status field. A split of over three rounds waits for merges, up to 30 s a round if they stall, as on a full disk or during a build, and about
a second a round for a silent node.

**Still open.** A paused generation does not merge, so its index is still multiplied until it is resumed (`split_multiplies_paused_index`).

**Later finds.** An independent model-run test of this fix split 200,000 documents into 256 partitions, which took 231 MiB. There was no time to try fixes for its finds:

- `split_multiplies_memory_of_returning_node`: a node that was down replays all splits without waiting, and takes 3.4 to 3.7 GiB.
- The same script with `TRIGGER=steps`: each request gets new rounds without a wait, so consecutive requests take about 3 GiB.
- With one node below its disk reserve, a split into 32 partitions took 162 s instead of 3 s, in one run. Its rounds waited over 50 s.
