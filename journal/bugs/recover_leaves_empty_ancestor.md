# After `recover` recreated a partition, its child did not regain a third voter

**Found by** independent model-run random recoveries.

**Symptom.** Partition 1 split off 3, and 3 split off 5. `recover` recreated 3 under a new ID. A node with a disk from before both splits then stayed an empty learner of 5.

**Cause.** When that node learned of its removal from 1, it created an empty founder of 3. No leader exists under that ID, so nothing filled or removed it.
A node refuses a partition's snapshots while it has an ancestor without a range.

**Fix.** The map lists the former IDs of recreated partitions, and each node deletes its empty replicas with such an ID, including those that it creates later.

**Test.** `changelog.TestRemoveEmptyReplicaKeepsReplicaWithState` and `node.TestRecoveryTakesChildrenFromLaggingReplicaAndParentFromCurrentOne`.

**Cost.** A few bytes in the map for each recreated partition.

**Options not taken.** Deleting every empty replica that the map lacks would also delete the voters of a split that the map has yet to record.
