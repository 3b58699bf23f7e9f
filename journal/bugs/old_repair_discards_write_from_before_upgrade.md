# A repair of 0.1.0 discards an earlier write from another cluster's feed

**Found by** a review of [the fix for direct writes](import_of_old_repair_discards_writes.md).

**Symptom** A cluster replays a narrowed ACL at version 9 from one feed, and then another feed's later repair to 8, made under 0.1.0. The ACL at 8 is in effect, and no item has `lost_version`.

**Cause** That repair is a `reset_acl` that names no version, and no line names its cluster.

**Fix** None is possible. Take any V above 8, any ACLs X and Y, and times 1 < 2:

| | Time 1 | Time 2, on cluster P under 0.1.0 | The target must end with |
| --- | --- | --- | --- |
| A | P takes the mistaken X at V, and is exported | Repair of V with Y at 8 | Y at 8, and no error |
| B | Cluster Q takes the correct X at V, and is exported | Repair of another version with the outdated Y at 8 | X at V |

In both, an empty target receives `set_acl` X at V with a position of time 1, then `reset_acl` with the count 1 and `set_acl` Y at 8 with positions of time 2. A position is a timestamp and a partition number, which can
be equal in P and Q. So the requests are equal byte for byte, and any refusal or report in B is also one in A.
A is the ordinary restore of a full backup and its increment, where a refusal would leave the mistaken ACL in effect. B needs a repair with an outdated value and a merge of two feeds. So the reset applies.

**Test** `old_repair_discards_write_from_before_upgrade`, an expected failure. `TestBackupsWithoutRepairCountsImportInAnyOrder` and `TestRandomHistoriesAcrossUpgrades` have history A.
