# A node without its log served emptied partitions

**Found by** an independent model-run test that followed leads from the code.

**Symptom.** A node was down during a split, and started with its store but without `state/log`. After another restart it omitted documents and
returned denied ones, and its snapshots spread the loss.

**Cause.** `Open` ignored stored partitions that had no log. The child's snapshot arrived first. The parent was then opened with its former range, and
its restore deleted the child's rows.

**Fix.** Once `Open` has created the children of stored splits, a stored partition without a replica is `ErrCorrupt`. The node rejoins under a new
identity.

**Test.** `node.TestStoreWithoutItsLogIsReplaced`.

**Cost.** One scan of the partition table at each start. The node copies its segments again.
