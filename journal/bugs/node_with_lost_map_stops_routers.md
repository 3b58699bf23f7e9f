# A node with a map from before a restore of disks stops the routers

**Found by** the model that wrote [the fix for lost maps](lost_map_revives_descendant_token.md), as its cost.

**Symptom** A node that was added after the disks were copied returns. Requests get 503, or 401 for newer tokens, until `recover`.

**Cause** Its replicas hold a second history.

**Fix** Open: no fix is possible. [Choosing either history loses acknowledged writes](../recovery-limits.md), which needs the operator.

**Test** The script, an expected failure. In its control, the node returns with an empty disk.
