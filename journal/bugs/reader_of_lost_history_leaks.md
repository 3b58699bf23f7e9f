# A reader ignored revocations after its voters' disks were restored

**Found by** an independent model-run test of restores.

**Symptom.** All voters returned from old disks after a reboot, and a reader kept its later log. A quarter of the fresh searches returned a document that was revoked afterwards.

**Cause.** The reader had already applied other entries at the new indexes, so every barrier passed at once. Raft ignores appends below the commit index, and the digests had no recent index in common.

**Fix.** A read index is never below a commit index that its requester knew beforehand, unless committed entries are lost. A replica that gets such an answer fails the read, and counts all
voters as different, so it is `diverged`. A diverged replica also accepts no read token in place of a barrier.

**Test.** `changelog.TestLearnerWithEntriesThatAllVotersHaveLostAnswersNoRead` and `TestDivergedReplicaAcceptsNoReadToken`.

**Cost.** None. The writes of the lost history do not return.
