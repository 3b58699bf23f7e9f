# A write that was sent to a split's parent survived its organization's erasure

**Found by** an independent model-run test of a paused router.

**Symptom.** The bodies of erased documents stayed in the log of a node that had the parent, but not the child.

**Cause.** A router with an outdated map sent the puts to the parent, which refused them only when it applied their record. The erasure reached only the child's nodes.

**Fix.** A leader checks the range before it proposes. A record can still follow the split in the log, so a replica that refuses one requests a scrub, unless a local replica has
its keys and has not erased them.

**Test.** `TestLeaderKeepsWriteOutsideItsRangeOutOfTheLog` and `TestRefusedRecordRequestsScrubUnlessALocalReplicaHasItsKeys`.

**Cost.** A rare further scrub. Records that an earlier version has refused stay until the next scrub or compaction of the log.
