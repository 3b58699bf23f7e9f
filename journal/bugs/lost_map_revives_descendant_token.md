# A map from before a restore of all disks revived a descendant of a revoked token

**Found by** an independent model-run test of [the previous fix](router_imposes_map_from_before_restore.md).

**Symptom** A leaked token created another after the disks were copied. After the restore, it was revoked with its descendants. A router that had been paused
continued, and the descendant worked on every router, even after `recover`, which also returned to the lost route.

**Cause** Maps were ordered by version alone, and restored disks assign versions again. No process could tell a successor of its map from a map of another history.

**Fix** Each controller draws a branch ID, and a map lists the branches of its history. So it is decidable whether a map contains the last request that another one records.

| Holder of a map that lacks that request | Result |
| --- | --- |
| A router | Nodes refuse the map. The router has the control group commit a greater version, with the lost map's revocations, and adopts that. |
| A node | Its replicas hold the lost history too, so the control group still waits for `recover`. That takes the lost map's nodes, partitions and revocations, and keeps the rest. |

In both cases, a partition whose configuration the map lacks grants no lease, and the controller neither delivers the map nor takes it as proof of a delivery.

A lost map that contains every request of the restored disks is still adopted. It undoes nothing that was acknowledged, and it is the only evidence of old disks.

**Test** `e2e.TestRouterThatMissedRestoreAdoptsRestoredHistory`, `control.TestRequestsAfterRestoreOutlastLostMap`, `control.TestLostMapDoesNotConfirmDeliveryOfRevocation`,
`router.TestLeaseRequiresMapFromHistoryOfPartition` and `clustermap.TestLostMapUndoesOnlyRequestsAfterRestore`.

**Cost** Protocol version 4. A map grows by about 14 bytes for each controller, now [without a limit](lost_map_with_many_controllers_counts_as_successor.md).
A router that is more than 7 controllers behind a partition's configuration needs a newer map for its lease. While a node's lost map awaits `recover`, routers can refuse all but administrative requests.

**Failed attempts** Deleting the previous fix's check of versions in `runDelivery` failed `e2e.TestLostMapRevivesNoToken`. A controller that is restored with its memory continues its branch, so that fix stays.

**Rejected designs** Versions from the wall clock let the later history win without a comparison. But a controller's own first change would then hide old disks, and retire the nodes that they do not know.
