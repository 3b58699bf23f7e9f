# `recover` succeeded, but kept replicas of a lost history

**Found by** an independent model-run test of recovery.

**Symptom** Three disks were restored across a reboot, and elected leaders before they heard from a fourth node that had joined since the copy. `recover` exited with 0, but that node's replicas stayed `leaderless` and their groups `reconfiguring`.

**Cause** The plan merged the memberships of both histories by index, and found a proven majority. No leader can add a member on a node that has a later membership.

**Fix** A committed membership is in a log of every majority of its predecessor. If a proven majority lacks one that was reported before, the group has two histories. `recover` then changes nothing, names the nodes of
each and exits with 3. With one, two and three added nodes, the cluster became healthy after they were listed as lost. With three, it also did after the restored nodes were listed instead.

**Test** `node.TestRecoveryRefusesUntilOneOfTwoHistoriesIsListedAsLost` and `changelog.TestHistoriesConflictOnlyIfProvenMajorityLacksCommittedMembership`.

**Cost** The operator must choose a history, and the control group can refuse changes until then.

**Failed attempts** Commit a852966 deleted each replica whose membership the leader's majority lacked. But with three added nodes, a group has a leader in each history, and it deleted an
intact majority with its revocations (`recover_deletes_intact_majority`, from an independent model-run test). Even a single such replica can hold the only copy of acknowledged writes, and so can
the restored voters. That was worse than an unhealthy group, and was undone.

**What remains** The second history still starts, since [nothing tells the restored disks](k6_two_old_disks.md) that they are old. The expected failure `restored_disks_start_second_history` shows that. Where the added nodes
are a group's majority, their leader can take over the restored replicas before `recover` runs. The group then has one membership, so `recover` sees no conflict and may not list it as at risk.

[A comparison of entry IDs](../two-histories.md) has since replaced this fix and its tests.
