# Two intact disks were discarded when they returned

**Found by** an independent model-run test of replication.

**Symptom.** Two nodes each started once without their volume. With it, both discarded their data, and the only remedy, `recover`, undid a revocation.

**Cause.** An empty identity retired the one at its address at once, although groups still needed its vote. A node without replicas also counted as
healed, and deleted `discarded/` within seconds.

**Fix.** The map lists the former identity as replaced. It can register again, and takes the placements at its address back. The planner retires it
once every group has a leader and none counts it. `discarded/` stays until its identities are retired or run elsewhere, and every group has a leader.

**Test.** `node.TestOnlyReplicaReturnsAfterStartWithoutItsVolume`, `TestDiscardedDataIsKeptUntilItsIdentityIsRetired`, and the tests in
`control/registry_test.go`.

**Cost.** One group without a leader delays every retirement and deletion. A node with discarded data calls all nodes once a second, unless its former
identity is still listed as replaced.
