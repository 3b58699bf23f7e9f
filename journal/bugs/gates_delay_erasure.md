# Gates delayed an erasure beyond its bound

**Found by** an independent model-run test of storage.

**Symptom** With a verification every 18 s, the text of the second of two erased organizations stayed for 72 s.

**Cause** A gate left its checkpoint open for 30 s, and each of two scrubs waited for one. A periodic audit, which can take minutes, was never interrupted.

**Fix** An audit takes its checkpoint and closes it, so checkpoints need no reference count. A scrub that has reached [its timeout](snapshot_transfer_delays_erasure.md) closes unclaimed checkpoints, and cancels periodic audits and summaries. It still waits for a running gate's comparison, which takes seconds.

**Test** `TestScrubWaitsForNoCheckpointOfFinishedVerification`, `TestScrubsOfTwoErasuresShareOneSnapshotTimeout`.

**Cost** A canceled audit is repeated after a minute on a leader, and with the next one on a follower. A gate fails if a scrub closes the checkpoints of a majority before it has claimed them, which takes at least 4 s.
