# A move never ended if the leader could not reach its target

**Found by** an independent model-run test of replication.

**Symptom.** A dead voter was not replaced, although another node was free.

**Cause.** Only the controller's own calls to the target could cancel a move.

**Fix.** A leader reports the learners that answer it and are caught up, receive entries or chunks, or wait in its queue of snapshots. A move whose
target is not among them for 15 s is canceled. The group avoids that target for two minutes, unless a repair has no other.

**Test.** `control.TestMoveWithoutProgressGetsAnotherTarget`.

**Cost.** A copy that stands still for 45 s starts again.
