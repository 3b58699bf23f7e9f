# A node that joined after the recovered disks were copied kept its replicas

**Found by** a lead of an independent model-run test of the operator's commands.

**Symptom.** After `recover` from disks older than a fourth node, a partition stayed `reconfiguring`.

**Cause.** The restored nodes did not know the fourth one. It registered under its old ID, with logs and memberships of the lost history.

**Fix.** If it runs, it [gives its map](recover_ignores_newer_node.md) to the restored nodes, and is a survivor. If it returns later, the controller retires it, because it has replicas and the map lacks it.

**Test.** `node.TestRecoveryFromDisksOlderThanFourthNode`.

**Cost.** None.
