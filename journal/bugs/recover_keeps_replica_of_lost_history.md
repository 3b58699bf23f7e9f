# `recover` succeeds, but keeps replicas of a lost history

**Found by** an independent model-run test of recovery.

**Symptom** Three disks were restored across a reboot, and elected leaders before they heard from a fourth node that had joined since the copy. After `recover`, its replicas stay `leaderless` and their groups `reconfiguring`.

**Cause** The plan merges the memberships of both histories by index, and finds a proven majority. No leader can add a member on a node that has a later membership.

**Test** The expected failure `recover_keeps_replica_of_lost_history`.

**Failed attempts** Commit a852966 deleted each replica whose membership the leader's majority lacked, and the script passed. But with three added nodes, a group has a leader in each history, and it deleted an
intact majority with its revocations (`recover_deletes_intact_majority`, from an independent model-run test). Even a single such replica can hold the only copy of acknowledged writes, and so can
the restored voters. That was worse than an unhealthy group, and was undone.
