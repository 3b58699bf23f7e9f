# A restarted node deleted its replicas if its token's holder had left

**Found by** an independent model-run test of replication.

**Symptom.** A node's token holder was drained while the node was stopped. It then deleted its replicas, although it was needed for a majority.

**Cause.** The same as for [the lost revocation](one_old_disk_loses_revocation.md). Keeping the data is not enough here: a drained holder never
answers.

**Fix.** If both members vote in each half of the log's last membership, and no half has more than three voters, nothing commits without the holder
while the node is stopped. So the holder's log gets the first change that ends this condition. A replica with such a token stops waiting once the
holder is removed: its mark proves it, or else it runs the full proof. In return, the holder redeems the token after a reboot only while the condition
holds in its own log, [for the outgoing half](planned_reboot_during_move_stops_partition.md).

**Test.** `changelog.TestMarkProvesReplicaWhoseTokenHolderWasRemoved` and `TestRemovedHolderRedeemsNoTokenAfterReboot`.

**Cost.** With five voters, a member still waits for its removed holder, or for a leader to replace it. After a reboot, it needs every voter if its
group has grown past three meanwhile.
