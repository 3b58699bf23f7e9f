# After the upgrade from 0.2.0, no replica of a balanced cluster moves into a copyset

**Found by** the model-run test of operations.

**Symptom** Nine upgraded nodes still share partitions with eight peers after 60 s. In a new cluster, each has two.

**Cause** The planner judges one move at a time. If partitions exceed 3% of a node's data, every move takes a node outside its limits.

**Fix** Open: tried and failed. [Four kinds of exchange](../copyset-exchanges.md) missed the goal, or copied too much.

**Test** The script, an expected failure. Its control creates the cluster with this release.
