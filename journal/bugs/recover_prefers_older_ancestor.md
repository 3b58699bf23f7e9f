# `recover` recreated a partition from its grandparent, and undid revocations that a survivor held

**Found by** an independent model-run test of [the fix that detaches lagging replicas](recover_refuses_child_in_older_parent.md).

**Symptom.** Partition 1 split off 2, documents were revoked, and 2 split off 3. All replicas of 3 were lost. One survivor had 1 from before both splits, and another
a lagging replica of 2 with the revocations. After `recover`, the revoked user read all documents of 3.

**Cause.** The plan considered lagging replicas only if no group continued from a state with the lost keys.

**Fix.** It compares both candidates, and takes the nearer ancestor: the one whose range has the greater first key.

**Test.** `node.TestRecoveryRecreatesPartitionFromNearestAncestor` and `TestRecoveryUsesNoSecondSourceForChildOfDetachedReplica`.

**Cost.** The detached replica has to be copied again.
