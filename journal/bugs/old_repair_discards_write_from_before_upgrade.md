# A repair of 0.1.0 discards an earlier write from another cluster's feed

**Found by** a review of [the fix for direct writes](import_of_old_repair_discards_writes.md).

**Symptom** A cluster replays a narrowed ACL at version 9 from one feed, and then another feed's later repair to 8, made under 0.1.0. The ACL at 8 is in effect.

**Cause** That repair is a `reset_acl` that names no version, and no line names its cluster.

**Fix** No rule is right for both histories with these three lines, at rising positions: `set_acl` at V, `reset_acl`, `set_acl` at 8. If they come from one cluster, V was its mistake, and a restore of its backups must end at 8.
If the first comes from another cluster and is correct, it must end at V. The lines are equal for every V above 8. The second history needs a repair with an outdated value and a merge of two feeds.
Refusing both would leave every ordinary restore of 0.1.0's backups stuck at a mistake such as a clock that was an hour ahead, so the reset applies.

**Test** `old_repair_discards_write_from_before_upgrade`, an expected failure. `TestBackupsWithoutRepairCountsImportInAnyOrder` has the ordinary restore.

**Open** The discard has no `lost_version`. Reporting it was not built: the reset precedes its value, so every ordinary restore of a mistake and its repair would exit with 5.
