# `recover` opened a split organization's memberships that had missed their whole restore

**Found by** a model-run reading, and then reproduced on processes.

**Symptom** The survivor had stopped before the restore began. After `recover`, its partition was open and empty, and a member of a denied group read 18 of 40 documents.

**Cause** A partition stayed closed only if it had seen the restore's start.

**Fix** From cluster version 2 on, the configuration keeps the ends of the activated restores that the map lists. A partition whose previous configuration precedes such a restore's last work closes that scope, and the controller adopts it like any other.
A recovered partition refuses reads and writes until it has the recovery's configuration, since one write would keep the scope open.
Closing it from the survey of `recover` was rejected: a pending configuration can arrive first, and an interrupted command would forget the partition's revision.

**Test** `replica.TestPartitionClosesTheScopeOfAnActivatedRestoreThatItHasMissed`, `replica.TestRecoveredPartitionServesOnlyWithItsRecoverysConfiguration`, and the case of this name, also with `--cancel`.

**Cost** Up to 64 small entries in each configuration, and one more lock in each read. An interrupted recovery leaves its partitions unavailable until it is repeated.
A restore that ended at cluster version 1, or 64 restores ago, needed [another rule](recover_opens_memberships_of_unlisted_restore.md).
