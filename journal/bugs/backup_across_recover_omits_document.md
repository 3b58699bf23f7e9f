# A backup that ended during `recover` omitted a document

**Found by** a lead of an independent model-run test of backups, and then reproduced on processes.

**Symptom** A backup was sealed without a ticket that the recovered cluster had. Its increments would have lacked the ticket too, until its next edit.

**Cause** A draft omits a register that has changed since its marker, because the next marker covers it. The recovery lost that change, so the register was old again and no marker covered it.
The cursor's `history_id` refuses a backup across a recovery, but the partitions have leaders some rounds before the map has the new ID.

The first reading found no bug: no page has a change after its marker, and a lost marker is refused. It had looked only for lost writes inside the backup.

**Failed fix** A recovered partition refused the records of cuts until it had the recovery's configuration. The script still failed in 1 of 60 runs, since the router can get the map later than the partition.
With a build that delays the router's map by 1.5 s, it failed in 5 of 6. Pausing the lost nodes did not widen that window on an unchanged build.

**Fix** The reply to an append has the partition's recovery number, read after the record is applied. The cut's coordinator refuses a reply whose number exceeds that of the map against which it has checked the cursors.

**Test** `cut.TestCutFailsInPartitionsWhoseRecoveryTheMapLacks`, and the case of this name.

**Cost** One field in a reply, which the previous release neither sends nor reads. No cut of that partition starts or ends during an unfinished recovery.
