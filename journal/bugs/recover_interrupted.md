# After an interrupted or repeated `recover`, routers ignored token revocations

**Found by** an independent model-run test of the operator's commands. This entry also covers `recover_twice`, and the repeated generation IDs and route epochs.

**Symptom.** `token revoke` exited with 0, and the routers went on accepting the token.

**Cause.** Routers ignore maps with a lower version than their own. Only the command's second phase skipped the lost versions, and by a constant, so two recoveries from the same disks used the same ones.

**Fix.** Each run has a *recovery number*: the time in milliseconds, or a gap above every surviving counter if that is greater. The forced membership stores it, and no survivor finishes its proof until all have it. The controller refuses changes until the map has that number, or while its node has seen a later map than the group's. Version, revision, generation IDs and epoch rise to it. A router renews no lease while its map and a partition name different recoveries, so a wrong clock causes refusals, not accepted tokens. `cluster` prints the command until `FinishRecovery` has committed.

**Test.** `node.TestInterruptedRecoveryBlocksChangesAndKeepsItsReport`, `node.TestSecondRecoveryFromSameDisksRepeatsNoCounter`, `control.TestRecoverySkipsCountersOfEarlierRecoveryFromSameMap` and `router.TestMapOfAnotherRecoveryConfirmsNothing`.

**Cost.** Epochs and map versions have 13 digits after a recovery. Partition IDs have 32 bits, and [rise by less](recover_repeats_partition_ids.md).
