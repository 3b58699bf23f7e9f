# A rollback missed partitions that only the control leader could not reach

**Found by** an independent model-run test of scale.

**Symptom** It stayed at 202, and those partitions kept answering from the rejected generation.

**Cause** The controller forwarded only through a partition's own replicas.

**Fix** It tries each silent node through a random other one. If that works, all its unary calls to the node take that path until the direct link
answers again.

**Test** `TestControllerReachesNodeThroughAnother`.

**Cost** Two more probes of each silent node in each placement round.

**Rejected designs** Yielding the control leadership finds no better leader if each member lacks some link.
