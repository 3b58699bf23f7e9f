# A node deleted the last copy of other organizations with a removed partition

**Found by** an independent model-run test of replication.

**Symptom** The only survivor had a replica from before a split. An erasure had since removed that partition's ID, so the node deleted it, and `recover` refused with "no replica of group 4 survives".

**Cause** `deleteRemovedReplicas` went by the ID, although the replica's range extended beyond the gap. `recover` also looked for sources only among the map's partitions.

**Fix** A replica is deleted at once only if its range lies in a gap, and otherwise once later copies answer. `recover` can detach it, and split the lost partitions from it.

**Test** `TestReplicaOfRemovedPartitionStaysWhileItIsLastCopyOfOtherKeys`.

**Cost** That replica must [erase ahead of its log](last_copy_keeps_erased_data.md).
