# The printed `recover` command listed a moved survivor as lost

**Found by** a model-run review of the fixes to recovery.

**Symptom** A disk ran at a new address while the control group had no majority. `genswitch cluster` put its former address in `--lost`.

**Cause** The status asked only the map's addresses, which cannot change without the control group.

**Fix** Before it prints a command, the router also asks its `--join`, and the addresses that members have reported to the answering nodes. A member that answers there goes into `--join`.
`recover` asks the reported addresses too.

**Test** `node.TestRecoveryCommandJoinsMovedSurvivor`.

**Cost** While a recovery is needed, the status takes up to 3 s longer. A survivor that has reached no other, and is not in the router's `--join`, remains unknown.
