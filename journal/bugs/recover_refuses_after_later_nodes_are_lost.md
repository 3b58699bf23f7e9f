# `recover` still refused after all later nodes were listed as lost

**Found by** an independent model-run test of [the refusal of two histories](recover_keeps_replica_of_lost_history.md).

**Symptom** Three added nodes ran beside three restored disks, and were then stopped and listed as lost. `recover` named two histories among the restored nodes. Listing those nodes too could discard a group's last replicas.

**Cause** Where the added nodes were a group's majority, a restored replica had adopted their membership. It counted as a history. That replica differs by group, but `--lost` names whole nodes.

**Fix** `recover` deletes that replica alone, and lists every group as at risk. The replica must be a voter of the membership that has a proven majority. Its own membership must have no majority
in its history, and each member that it adds must be lost or unknown to the map. Otherwise the refusal stays, and now says to list all nodes of one kind, never some of each.

**Test** `node.TestRecoveryReplacesVoterWithMembershipOfLostNodes` and `changelog.TestReplicaIsAbandonedOnlyIfAllLaterNodesOfItsHistoryAreLost`. On real processes, six of six runs with 4 or 12 partitions ended healthy.

**Cost** The later history's writes then remain only on the disks of the lost nodes. `RecoverNodeRequest` has no new field, but a group in both `deleted_group_ids` and `memberships` is now deleted.

**Unverified risks** An independent model-run test ran each of two scenarios once, and found no bug. From reading, it suspects these: the preview does not name the deletion; a repeated `recover`
can omit the groups at risk after an interruption; and a node does not check again that its replica still has the later membership.

[A comparison of entry IDs](../two-histories.md) has since replaced this fix and its tests.
