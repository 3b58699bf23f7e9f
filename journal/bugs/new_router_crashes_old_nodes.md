# An upgraded router stopped nodes of 0.1.0

**Found by** an independent model-run test of backups and upgrades.

**Symptom** One attribute update made the nodes of its partition exit, also after restarts.

**Cause** Connections carried no version, and a leader proposed an operation of a kind that it could not apply.

**Fix** [The protocol version](old_router_undoes_repair.md) refuses the router, and a leader refuses an unknown kind before it proposes.

**Test** `TestEarlierVersionsAreRefused`, `TestUnknownOperationKindIsNotProposed`.

**Cost** None beyond that.
