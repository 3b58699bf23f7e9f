# A crash during a split left segment files that no erasure removed

**Found by** an independent model-run test of erasure.

**Symptom.** A node was killed during a split, and both partitions moved away. Its links in the child's directory kept the IDs of an organization that
was erased later.

**Cause.** Only the replica of a partition cleaned its directory, and the node never had a durable one of the child.

**Fix.** Once the log has opened its replicas, a node deletes the segment directories of all other partitions.

**Test.** `TestStartDeletesSegmentsOfAbsentPartition`.

**Cost.** None.
