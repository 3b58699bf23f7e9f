# Changing the addresses of all nodes at once stopped the cluster

**Found by** an independent model-run test of replication, as a lead.

**Symptom.** All nodes ran with their data and with the new addresses in `--join`, but no group had a leader.

**Cause.** Nodes looked for each other only at the addresses of the map, which cannot change without the control group.

**Fix.** A node whose own address differs from the map asks its `--join` addresses who they are, before each attempt to register. The change log uses the
answers until those nodes have reported an address themselves.

**Test.** `node.TestAllNodesRestartAtNewAddresses`.

**Cost.** A silent `--join` address delays the registration of a moved node by the timeout of that call. `--join` must include a voter of the control group.
