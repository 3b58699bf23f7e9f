# After `recover`, only an erasure ended a split organization's restore

**Found by** an independent model-run test of the fixes to `recover`.

**Symptom** The survivor of the memberships' copyset had missed a backup without lines. `restore activate` and `restore cancel` were both refused, and advised each other.

**Cause** A regression of [two](activation_after_recover_lacks_memberships.md) [fixes](cancel_after_recover_lifts_denial.md) that each refuse one command. The first counted every upload as a possible change of memberships.

**Fix** From cluster version 2 on, a restore records its last committed upload with a line, and later ones do not count. If memberships may really be lost, both commands still refuse by default, and `--accept-data-loss` opens the partition, so that the operator can send them again.
Loading the backup again into only the closed partitions would need no such flag. It was not built: the line counts, the resumption and the mirrored route all assume that the whole scope is closed.

**Test** `restore.TestOutdatedMembershipsCannotBeActivatedAfterARecovery`, and the case of this name.

**Cost** One field in a restore, and a flag. A missed upload that changed only documents also needs the flag.
