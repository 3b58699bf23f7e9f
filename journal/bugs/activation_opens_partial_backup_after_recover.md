# After `recover`, `restore activate` opened a part of a backup

**Found by** the model that wrote [the previous fix](recover_opens_partial_restore.md), and then reproduced on processes.

**Symptom** The survivor had a document, but not the membership that denies it. Only `restore status` warned, and after `restore activate` the denied user read the document.

**Cause** The controller did not tell a partition with a complete backup from one in the middle of an upload.

**Fix** A scope with an unfinished upload can only be canceled. From cluster version 2 on, an increment of which no line is applied does not count, since the partition still has the previous backup.
Refusing every activation was rejected: it would empty a promoted standby whose repository is gone.

**Test** `restore.TestPartOfABackupCannotBeActivatedAfterARecovery`, `replica.TestOnlyAnUnappliedIncrementCountsAsStaging`, and the case of this name.

**Cost** One field in a partition's state. The part of a backup cannot be read, and its cancellation also empties the other closed partitions.
