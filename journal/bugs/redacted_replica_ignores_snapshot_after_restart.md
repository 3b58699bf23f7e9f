# A redacted replica ignored the snapshot of a restarted voter

**Found by** an independent model-run test of storage.

**Symptom** A follower erased an organization on a full disk. The leader was killed, and the other follower restarted. The two never served, even with free space.

**Cause** The restarted voter had the erasure's entry, but not its commit, and needed the redacted replica to commit it again. That replica takes no entries, and Raft ignores a snapshot that ends within its log.

**Fix** A replica is redacted only if the index after its log is committed, so it now sends that index. A leader of its term has every committed entry. If it has not committed that one after an election timeout, it steps down, since Raft gives only followers a commit index, applies it and is elected again. Its next snapshot ends beyond the redacted log.

Rejected on paper: restoring a snapshot within the log, which moves Raft's applied index, and storing every commit index, which fails if the voter never learned it.

**Test** `TestLeaderThatMissedCommitSendsSnapshotToRedactedReplica`.

**Cost** One election, and a message field that earlier releases ignore. The snapshot can bring erased data back until the following entries are applied.
