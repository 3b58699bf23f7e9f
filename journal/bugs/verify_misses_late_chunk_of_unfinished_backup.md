# `backup verify` missed a late chunk of an unfinished backup

**Found by** an independent model-run check of the recovery fixes.

**Symptom** That of [the previous bug](verify_misses_late_chunk_of_erased_org.md), in a repository that got no further backup.

**Cause** That fix looked only beside the manifests that a restore reads.

**Fix** It also looks in the directories of the next backup and of the unused bases. It skips the chunks of a checkpoint, whose nodes have checked them against the erasures.

**Test** `backup.TestVerificationFindsAChunkThatArrivedAfterTheErasure`, and the case of this name.

**Cost** The controller reads the unlisted chunks of an abandoned base itself, one at a time.
