# A router that was upgraded early made replicas differ

**Found by** an independent model-run test of backups and upgrades.

**Symptom** After an import through it and the nodes' upgrade, a document was deleted on one replica and live on the others.

**Cause** Nodes of 0.1.0 logged fields that they ignored, and the upgraded ones obeyed them at replay.

**Fix** [The protocol version](old_router_undoes_repair.md) keeps such a router from writing. Records that are already in a log keep their outcomes,
since some replicas may have applied them.

**Test** `TestEarlierVersionsAreRefused`.

**Cost** None beyond that.
