# `init` lowered the replica count to the length of `--join`

**Found by** an independent model-run test of the operator's commands.

**Symptom.** `init --replicas 3` with one address of three succeeded with one replica. The other nodes joined, `cluster --check` passed, and replacing one disk lost 8 of 30 documents.

**Cause.** The first map stored the smaller of the replica count and the number of nodes, and that count never changes.

**Fix.** `init` counts the distinct nodes that answer, and exits with 3 if they are fewer than the replicas, given or default.

**Test.** `node.TestInitializationRefusesFewerNodesThanReplicas`.

**Cost.** A cluster of one or two nodes needs an explicit `--replicas`.
