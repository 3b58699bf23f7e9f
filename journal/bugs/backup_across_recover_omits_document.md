# A backup that ended during `recover` omitted a document

**Found by** a lead of an independent model-run test of backups, and then reproduced on processes.

**Symptom** A backup was sealed without a ticket that the recovered cluster had. Its increments would have lacked the ticket too, until its next edit.

**Cause** A draft omits a register that has changed since its marker, because the next marker covers it. The recovery lost that change, so the register was old again and no marker covered it.
The cursor's `history_id` refuses a backup across a recovery, but the partitions have leaders some rounds before the map has the new ID.

The first reading found no bug: no page has a change after its marker, and a lost marker is refused. It had looked only for lost writes inside the backup.

**Fix** A recovered partition refuses the records of cuts until it has the recovery's configuration. The backup then meets the new `history_id`.

**Test** `replica.TestRecoveredPartitionRefusesCutsUntilItsConfigurationArrives`, and the case of this name.

**Cost** No cut of that partition starts or ends during an unfinished recovery.

**Still open** With this fix, the script failed in one of three full runs of the cases. The cause is unknown, and the unchanged script is an expected failure.
