# A confirmed repair undoes a delete that 0.1.0 superseded

**Found by** an independent model-run test of backups. It is the open part of [this bug](k1_repair_revives_forgotten_removal.md).

**Symptom** Under 0.1.0, a delete at 9 is `superseded` by a stuck put. After the upgrade, a repair with a put at 8 is refused. Repeated with `min_stuck_version`, it revives the document.

**Cause** 0.1.0 stored nothing for a superseded write.

**Fix** None is possible. Compare that history with one in which the delete is replaced by a superseded put at 8. Once the log is truncated, the two stores are equal, and so are the repairs.
The second must succeed, or a stuck register of 0.1.0 could never be repaired. So the cluster refuses both until the operator confirms that version 8 is the source's current value, which in the first history is false.
The same holds for a narrowed ACL that a backup omits.

**Test** `k1_delete_superseded_under_old_release`, an expected failure.
