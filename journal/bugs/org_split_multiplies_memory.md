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

**Not covered.** A paused generation does not merge, so its index was still multiplied until it was resumed.

**Later finds.** An independent model-run test of this fix split 200,000 documents into 256 partitions, which took 231 MiB. It found:

- A node that was down replays all splits without waiting, and takes 3.4 to 3.7 GiB.
- Each request gets new rounds without a wait, so consecutive requests take about 3 GiB.
- With one node below its disk reserve, a split into 32 partitions took 162 s instead of 3 s, in one run. Its rounds waited over 50 s.

**Second fix.** The controller's wait cannot bound what a node replays, so the node now has its own bound. If the segments that a child would inherit hold over 20 times its
documents of an organization, plus 4,096, it leaves out the sparse ones and indexes their live documents again. The controller's wait normally keeps a serving generation below that factor.
A child also shares its parent's [cached blocks](../block-cache.md). With 200,000 documents in 256 partitions, one run each, against a plan of 1,081 MiB:

| Trigger | Anonymous memory |
| --- | --- |
| A paused generation | 473 MiB |
| A node that was down | 654 MiB |
| Requests in steps of 24 partitions | 245 MiB |

`replica.TestSplitsThatOutrunMergesBoundTheDeadDocuments` applies 63 splits without a controller or a merge. The cost is that such a child answers for the organization only once it has indexed
those documents, which are a twentieth of the inherited ones at most.
