# A node just under its disk reserve never received an erasure that it had missed

**Found by** an independent model-run test of storage.

**Symptom** A node with 216 MiB free was stopped during an erasure, and kept the erased text after its restart.

**Cause** The erasure purged the leader's log, so the node needed a snapshot, which it refused for lack of space. It
[followed removals](full_node_never_gets_erasure.md) only under half of the reserve.

**Fix** A replica remembers the index of a snapshot that it has refused for lack of space. Until it commits that index, it deletes dropped generations,
and asks to be recreated after a missed erasure, whatever its free space is.

**Test** `TestReplicaWithoutSpaceForItsSnapshotIsSuspended`. [Redaction](../missed-erasures.md) has since replaced the recreation.

**Cost** The partition has two voters until the snapshot fits or the replica has moved.
