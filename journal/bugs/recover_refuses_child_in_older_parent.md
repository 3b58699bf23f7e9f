# `recover` refused a partition whose keys survived in a lagging replica of its parent

**Found by** model-run random recoveries. An independent model-run test found `recover_refuses_child_beside_reader`, which needs no restored disk.

**Symptom.** All replicas of a split's child were lost. One survivor had the parent from before the split, and another from after it. `recover` refused the whole cluster.

**Cause.** A lost child was split again only from the state with which its parent continues, which is the later one.

**Fix.** The recovery first *detaches* the lagging replica. That is durable, and to its group it equals a removal. The replica applies the rest of its own log, and then a
split for each lost child, under a new ID. The recovery deletes it once the children exist. The parent keeps all writes of the later replica.

**Test.** `node.TestRecoveryTakesChildrenFromLaggingReplicaAndParentFromCurrentOne` and `TestRecoveryDetachesInitialVoterOnlyIfItsLogLacksTheSplit`.

**Cost.** One more copy of the parent. Until `recover` runs, the lagging replica [must be kept](parent_overwrites_last_copy_of_child.md).

**Options not taken.** Excluding the later replica loses the writes that only it holds. Letting the lagging one catch up works only while the later one's log still has the split:
a snapshot would delete the last copy of the child's keys.
