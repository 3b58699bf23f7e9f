# `cluster --check` passed while every search was 503

**Found by** an independent model-run test of [the fix for lost maps](lost_map_revives_descendant_token.md), which caused it.

**Symptom** Only the control group's disks were restored, and its map overtook the lost one before the other nodes started.

**Cause** Their partitions kept the lost configuration, and granted no lease. Only routers compared its origin with the map.

**Fix** A partition's leader reports that too, so `cluster` fails and prints the command, and `recover` lists all groups as at risk.

**Test** `node.TestPartitionWithConfigurationOfLostHistoryNeedsRecovery`.

**Cost** One comparison for each leader in a node's description.
