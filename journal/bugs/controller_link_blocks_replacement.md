# One failed link of the control leader stopped drains and replacements

**Found by** an independent model-run test of scale.

**Symptom** A healthy node was treated as dead and held the only replacement slot, while a dead one kept its replicas.

**Cause** The controller judged nodes and their groups by its own link alone.

**Fix** It [reaches such a node through another](control_leader_links_block_rollback.md).

**Test** `TestControllerReachesNodeThroughAnother`.

**Cost** None beyond that entry's.
