# `recover` succeeded, but kept replicas of a lost history

**Found by** an independent model-run test of recovery.

**Symptom** Three disks were restored across a reboot, and elected leaders before they heard from a fourth node that had joined since the copy. After `recover`, its replicas stayed `leaderless` and their groups `reconfiguring`.

**Cause** The plan merged the memberships of both histories by index, and found a proven majority. No leader can add a member on a node that has a later membership.

**Fix** A committed membership is in a log of every majority of its predecessor. If a leader's proven majority has no successor of its membership, a replica that reported a later one before that is from
another history. `recover` lists all groups as at risk, and deletes the replica, unless it is one of that leader's voters. Its tombstone gets the leader's membership.

**Test** `node.TestRecoveryReplacesReplicasOfLostHistory` and `changelog.TestOnlyMembershipThatMajorityLacksIsSuperseded`.

**Cost** The writes that only that replica held are deleted. Continuing from it would instead undo the later ones that the restored voters have acknowledged.
