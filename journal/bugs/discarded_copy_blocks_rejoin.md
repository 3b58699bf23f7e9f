# Discarded data kept a node from rejoining

**Found by** an independent model-run test of storage.

**Symptom.** After one corrupt bit on a disk that was 55% full, the node filled its disk and its replicas stayed learners.

**Cause.** `discarded/` was deleted only once the new replicas voted, and they needed its space.

**Fix.** Leaders [remove a replaced voter first](rebooted_learner_never_promoted.md). Its identity is then [retired, and its data
deleted](returned_disks_discarded.md), whether or not the new replicas exist.

**Test.** `changelog.TestReplacedVoterIsRemovedBeforeItsSuccessorExists` and `node.TestDiscardedDataIsKeptUntilItsIdentityIsRetired`.

**Cost.** The corrupt copy is gone while only two intact ones exist.
